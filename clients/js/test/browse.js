// Fills in the example page in Chromium, and prints what happens as JSON lines for tests/js/test_browser.py:
// each WebSocket message as the browser saw it, then what the page shows at the end.
// Usage: node test/browse.js CHROMIUM PAGE_URL FIELDS_AS_JSON...
import { chromium } from "playwright-core";

const [executablePath, pageUrl, ...forms] = process.argv.slice(2);
const print = (event) => console.log(JSON.stringify({ ...event, ms: performance.now() }));

const browser = await chromium.launch({ executablePath });
try {
  const page = await browser.newPage();
  page.on("pageerror", (error) => print({ event: "error", message: error.stack }));
  page.on("websocket", (socket) => {
    for (const event of ["framesent", "framereceived"]) {
      socket.on(event, ({ payload }) =>
        print({ event, url: socket.url().replace(/\/$/, ""), hex: payload.toString("hex") }),
      );
    }
  });
  await page.goto(pageUrl);
  for (const form of forms) {
    for (const [name, value] of Object.entries(JSON.parse(form))) await page.fill(`[name=${name}]`, `${value}`);
    await page.getByRole("button", { name: "Ask" }).click();
    const status = await page.getByText(/^(Finished|Failed)/).textContent();
    print({ event: "shown", status, text: await page.textContent("#reply") });
  }
} finally {
  await browser.close();
}
