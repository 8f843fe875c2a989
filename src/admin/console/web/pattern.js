// The pattern of a request for exactly one file of a listing. Names and patterns are hexadecimal bytes.

const MAX_PATTERN_SIZE = 1024;
// Of a longer name. With every byte escaped they still fit, and the tail holds any base name.
const HEAD_SIZE = 200;
const TAIL_SIZE = 300;
const [SLASH, ASTERISK, BACKSLASH, OPENING_BRACKET, CLOSING_BRACKET] = ["2f", "2a", "5c", "5b", "5d"];
const SPECIAL_BYTES = Array.from("*?[\\{(!^$~", (character) => character.charCodeAt(0).toString(16));

const encodeHex = (text) => Array.from(
  new TextEncoder().encode(text), (byte) => byte.toString(16).padStart(2, "0")).join("");

export const getNameHex = (file) => file.name_hex || encodeHex(file.name);

export const getPatternHex = (request) => request.pattern_hex || encodeHex(request.pattern);

const escapeBytes = (bytes) => bytes.map((byte) => (SPECIAL_BYTES.includes(byte) ? BACKSLASH + byte : byte)).join("");

// A pattern without a slash matches in every directory. "[\c/]" has one, and matches only the "c" of a relative path.
function anchorBytes([first, ...others]) {
  return OPENING_BRACKET + BACKSLASH + first + SLASH + CLOSING_BRACKET + escapeBytes(others);
}

const splitLongName = (bytes) => [bytes.slice(0, HEAD_SIZE), bytes.slice(-TAIL_SIZE)];

export function makePatternHex(file) {
  const bytes = getNameHex(file).match(/../g);
  const pattern = bytes.includes(SLASH) ? escapeBytes(bytes) : anchorBytes(bytes);
  return pattern.length <= 2 * MAX_PATTERN_SIZE ? pattern : splitLongName(bytes).map(escapeBytes).join(ASTERISK);
}

// The name of the file, if makePatternHex() gives the pattern for exactly that one, and otherwise the pattern.
export function describePattern(request) {
  const pattern = getPatternHex(request);
  const anchor = new RegExp(`^${OPENING_BRACKET}(${BACKSLASH}..)${SLASH}${CLOSING_BRACKET}`);
  const bytes = pattern.replace(anchor, "$1").match(new RegExp(`(?:${BACKSLASH})?..`, "g")).map((hex) => hex.slice(-2));
  if (makePatternHex({name_hex: bytes.join("")}) !== pattern) return request.pattern;
  return new TextDecoder().decode(Uint8Array.from(bytes, (byte) => parseInt(byte, 16)));
}

// Throws if the name is too long to tell it from another of `files`.
export function makeLiteralPattern(file, files) {
  const name = getNameHex(file);
  const pattern = {hex: makePatternHex(file)};
  const [head, tail] = splitLongName(name.match(/../g));
  if (pattern.hex !== escapeBytes(head) + ASTERISK + escapeBytes(tail)) return pattern;
  const [headHex, tailHex] = [head.join(""), tail.join("")];
  if (files.map(getNameHex).some((other) => other !== name && other.startsWith(headHex) && other.endsWith(tailHex))) {
    throw new Error(`The path exceeds the ${MAX_PATTERN_SIZE} bytes of a pattern, and another file has its start `
      + "and end. Request it by a pattern of your own.");
  }
  return pattern;
}
