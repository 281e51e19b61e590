import { connect } from "draftcell/chat";
import { DEPARTURES, departures, DESTINATIONS } from "./timetable.js";

const SYSTEM =
  "You are the trip-help assistant at Harrow station. Look up each train with the departures function, " +
  "and tell the rider its time and platform in one short sentence.";
const WELCOME = `Ask about trains to ${new Intl.ListFormat("en-GB", { type: "disjunction" }).format(DESTINATIONS)}.`;
// Left to itself, a very small model calls nothing, and says that it has no live times.
const LOOK_UP = { tools: [DEPARTURES], toolChoice: { name: DEPARTURES.name } };
const ONE_SENTENCE = { decoding: { grammar: 'start: "The next train" /[^<.\\n]+/ "."' } };
const TURNS_KEPT = 4;
const DOUBLE_TAP_MS = 500;
const NEAR_END_PX = 24;

const $ = (id) => document.getElementById(id);

/** Kept for a reload: the `setup`, the station `found`, the `known` servers, the `messages` and the `running` reply. */
const tab = JSON.parse(sessionStorage.getItem("trip-help")) ?? { setup: null, messages: [], running: null };
const keep = (changes) => sessionStorage.setItem("trip-help", JSON.stringify(Object.assign(tab, changes)));
let client;
let attempts = 0; // to connect. Only the latest counts.

function say(status) {
  if ($("status").textContent !== status) $("status").textContent = status;
}

/** The chat follows its end, unless the reader has scrolled up. */
function keepingPlace(change) {
  const main = document.querySelector("main");
  const { scrollTop } = main;
  const atEnd = main.scrollHeight - scrollTop - main.clientHeight < NEAR_END_PX;
  change();
  main.scrollTop = atEnd ? main.scrollHeight : scrollTop;
}

function show({ role, content }, draft = "", bubble = document.createElement("p")) {
  Object.assign(bubble, { className: role, textContent: content, dir: "auto" }).dataset.draft = draft;
  if (!bubble.isConnected) $("chat").append(bubble);
  return bubble;
}

/** For the button that a tap has just put under the finger, so that a double tap does no more than one. */
function rest(button) {
  button.disabled = true;
  setTimeout(() => (button.disabled = false), DOUBLE_TAP_MS);
}

function showAll() {
  $("setup").hidden = Boolean(tab.setup);
  $("chat").hidden = $("ask").hidden = !tab.setup;
  $("send").hidden = $("restart").hidden = !client || Boolean(tab.running);
  $("stop").hidden = Boolean(client) && !tab.running;
  const shown = [{ role: "assistant", content: WELCOME }, ...tab.messages, tab.running?.message];
  keepingPlace(() => {
    $("chat").replaceChildren();
    for (const message of shown) if (message?.content) show(message);
  });
}

function askModel() {
  const questions = tab.messages.flatMap(({ role }, place) => (role === "user" ? [place] : []));
  const messages = [{ role: "system", content: SYSTEM }, ...tab.messages.slice(questions.at(-TURNS_KEPT))];
  const rules = messages.at(-1).role === "user" ? LOOK_UP : ONE_SENTENCE;
  // The stand-in says made-up words, and can obey no rules.
  return client.chat({ messages, maxTokens: 80, ...(client.model !== "hash" && rules) });
}

function progress(reply) {
  if (!client.primary) return `Reconnecting: ${client.trouble ?? "no server has answered"}.`;
  return reply.refusal ? `Waiting: ${reply.refusal}.` : "Answering…";
}

async function follow(reply) {
  const save = () =>
    keep({ running: { saved: reply.saved, message: reply.message }, known: { [tab.setup.url]: client.knownServers } });
  save();
  showAll();
  const bubble = reply.text ? $("chat").lastChild : document.createElement("p");
  const showReply = () => keepingPlace(() => show(reply.message, reply.draft || "…", bubble));
  showReply();
  $("stop").onclick = () => {
    rest($("send"));
    reply.cancel();
  };
  const changed = () => {
    save();
    showReply();
  };
  const watch = setInterval(() => say(progress(reply)), 200);
  reply.addEventListener("change", changed);
  try {
    await reply.whole();
  } finally {
    clearInterval(watch);
    reply.removeEventListener("change", changed);
    const { message } = reply;
    // The cell allows no other function or arguments.
    const results = message.calls.map((call) => ({ role: "tool", content: departures(JSON.parse(call.arguments)) }));
    keep({ messages: [...tab.messages, message, ...results], running: null });
  }
}

/** Left in the chat, it would be refused again with every later one. */
function takeBackQuestion() {
  const place = tab.messages.findLastIndex(({ role }) => role === "user");
  $("ask").question.value ||= tab.messages[place].content;
  keep({ messages: tab.messages.slice(0, place), running: null });
}

async function answer(begin) {
  try {
    let [reply, tokens, accepted] = [null, 0, 0];
    say("Answering…");
    do {
      await follow((reply = reply ? askModel() : begin()));
      tokens += reply.tokens.length;
      accepted += reply.accepted;
    } while (reply.finish === "calls");
    say(reply.finish === "cancelled" ? "Stopped." : `Done. This phone drafted ${accepted} of ${tokens} tokens.`);
  } catch (error) {
    say(`Failed: ${error.message}`);
    if (error.code === "denied") keep({ setup: null });
    if (error.code === "bad_request") takeBackQuestion();
  }
  showAll();
}

/** With no client, Stop ends the saved reply where it stands. With no reply either, it goes back to the form. */
function stopConnecting() {
  if (tab.running) {
    rest($("stop"));
    keep({ messages: [...tab.messages, tab.running.message], running: null });
    say("Stopped. Still connecting…");
  } else {
    attempts++;
    keep({ setup: null, found: null });
    say("");
  }
  showAll();
}

async function start(setup) {
  const attempt = ++attempts;
  for (const [name, value] of Object.entries(setup)) $("setup").elements[name].value = value;
  client?.close();
  client = null;
  keep({ setup });
  showAll();
  say(tab.running ? "Reconnecting: no server has answered yet." : "Connecting…");
  $("stop").onclick = stopConnecting;
  try {
    const connected = await connect({
      ...setup,
      station: setup.station || tab.found?.[setup.url],
      knownServers: tab.known?.[setup.url],
      drafter: { model: "model", none: null }[setup.drafter],
    });
    if (attempt !== attempts) return connected.close();
    client = connected;
  } catch (error) {
    if (attempt !== attempts) return;
    say(`Failed: ${error.message}`);
    if (tab.running && error.code === "unavailable") setTimeout(() => attempt === attempts && start(setup), 2000);
    else keep({ setup: null, found: null });
  }
  showAll();
  if (!client) return;
  keep({ known: { [setup.url]: client.knownServers }, found: setup.station ? null : { [setup.url]: client.station } });
  $("station").textContent = client.station;
  say("");
  client.prepare({ messages: [{ role: "system", content: SYSTEM }], ...LOOK_UP });
  if (tab.running) answer(() => client.resume(tab.running.saved));
}

$("setup").onsubmit = (event) => {
  event.preventDefault();
  start(Object.fromEntries([...new FormData(event.target)].map(([name, value]) => [name, value.trim()])));
};

$("ask").onsubmit = (event) => {
  event.preventDefault();
  if (!client || tab.running) return;
  const content = event.target.question.value;
  event.target.reset();
  if (!content.trim()) return;
  tab.messages.push({ role: "user", content });
  rest($("stop"));
  answer(askModel);
  $("chat").lastChild?.scrollIntoView({ block: "nearest" });
};

$("restart").onclick = () => {
  keep({ messages: [] });
  say("");
  showAll();
};

if (tab.setup) start(tab.setup);
