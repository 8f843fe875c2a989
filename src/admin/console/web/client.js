// Calls of the console's process, which holds the credentials.

// A value {hex} is sent as those bytes, for a name that is not UTF-8. Empty values are omitted.
export function makeUrl(path, parameters) {
  const encodeValue = (value) => (value.hex ? value.hex.replace(/../g, "%$&") : encodeURIComponent(value));
  const pairs = Object.entries(parameters).filter(([, value]) => value !== "" && value !== null);
  return `api${path}?${pairs.map(([name, value]) => `${name}=${encodeValue(value)}`).join("&")}`;
}

// The console answers /fleet from memory, and gives up on a silent server after 15 s.
const FLEET_TIMEOUT_S = 5;
const SERVER_TIMEOUT_S = 30;
const CONTENT_TIMEOUT_S = 60;

// Rejects with an Error whose `cause` is that of the admin API, if it has one. Returns `readBody(response)`.
async function fetchResponse(url, options, timeoutSeconds, readBody) {
  const signal = AbortSignal.timeout(1000 * timeoutSeconds);
  const explainFailure = () => {
    throw new Error(signal.aborted ? `haul console has not answered for ${timeoutSeconds} s, so this page is outdated.`
      : "haul console is not running. Start it again, and open the URL that it prints.", {cause: "unavailable"});
  };
  const response = await fetch(url, {...options, signal, redirect: "manual"}).catch(explainFailure);
  // The API never redirects, but a login proxy does.
  if (response.type === "opaqueredirect") {
    throw new Error("The login has expired. Sign in again by reloading the page.", {cause: "unavailable"});
  }
  if (response.ok) return readBody(response).catch(explainFailure);
  // A proxy's error is not JSON.
  const body = await response.json().catch(
    () => ({message: `The proxy answers with status ${response.status}. Reload the page.`, cause: "unavailable"}));
  throw new Error(body.message, {cause: body.cause});
}

export function callApi(path, parameters, method = "GET") {
  const timeoutSeconds = path === "/fleet" ? FLEET_TIMEOUT_S : SERVER_TIMEOUT_S;
  return fetchResponse(makeUrl(path, parameters), {method}, timeoutSeconds, (response) => response.json());
}

// A browser shows no reason for a failed download or video, so this reads the first byte.
export function checkContent(url, size) {
  const headers = size > 0 ? {Range: "bytes=0-0"} : {};
  return fetchResponse(url, {headers}, CONTENT_TIMEOUT_S, (response) => response.arrayBuffer());
}

// Calls `load` now and then again after the milliseconds that it returns, until `signal` aborts.
// It makes no further call while the tab is hidden.
export async function startPolling(load, signal) {
  while (!signal.aborted) {
    const delay = await load();
    await new Promise((resolve) => setTimeout(resolve, delay));
    await new Promise(requestAnimationFrame);
  }
}

// Returns a function that calls `load` and passes the outcome to `showResult` or `showError`,
// unless a later call has begun meanwhile.
export function createLoader(load, showResult, showError) {
  let callCount = 0;
  return async () => {
    const callNumber = ++callCount;
    try {
      const result = await load();
      if (callNumber === callCount) showResult(result);
    } catch (error) {
      if (callNumber === callCount) showError(error);
    }
  };
}
