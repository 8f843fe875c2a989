// Calls of the console's process, which holds the credentials.

// A value {hex} is sent as those bytes, for a name that is not UTF-8. Empty values are omitted.
export function makeUrl(path, parameters) {
  const encodeValue = (value) => (value.hex ? value.hex.replace(/../g, "%$&") : encodeURIComponent(value));
  const pairs = Object.entries(parameters).filter(([, value]) => value !== "" && value !== null);
  return `api${path}?${pairs.map(([name, value]) => `${name}=${encodeValue(value)}`).join("&")}`;
}

// Rejects with an Error whose `cause` is that of the admin API, if it has one.
export async function callApi(path, parameters, method = "GET") {
  const response = await fetch(makeUrl(path, parameters), {method}).catch(() => {
    throw new Error("haul console is not running. Start it again, and open the URL that it prints.");
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message, {cause: body.cause});
  return body;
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
