// Which of the addresses that a phone is told it may dial. Each link carries its token, and then its rider's text.

// Whole URLs are matched, so that no parser can find another host in one. `http` is for the fleet's directory.
const ON_THIS_MACHINE = /^(ws|http):\/\/(localhost|127(\.\d{1,3}){3}|\[::1\])(:\d+)?(\/.*)?$/i;

export const isEncrypted = (url) => /^\s*(ws|http)s:/i.test(url);

// Loopback counts for something, since it may be the mouth of a tunnel.
const strength = (url) => (isEncrypted(url) ? 2 : ON_THIS_MACHINE.test(url) ? 1 : 0);

/**
 * Those that the app gave itself, or that are as safe as the safest that it gave.
 * A server behind a proxy that ends TLS knows only its own plain addresses, and names those in good faith.
 */
export function noWeaker(told, given) {
  const least = Math.max(...given.map(strength));
  return told.filter((url) => given.includes(url) || strength(url) >= least);
}
