// Selects the view from the URL's fragment, and polls the fleet's state for it.

import {callApi, createLoader, startPolling} from "./client.js";
import {createNotice, setChildren} from "./elements.js";
import {createFleetView} from "./fleet_view.js";
import {formatCount, formatDuration} from "./format.js";
import {createHoldsView} from "./holds_view.js";
import {createServersView, listServers} from "./servers_view.js";
import {createTruckView} from "./truck_view.js";

const POLL_INTERVAL_MS = 2000;
const LOADING_POLL_INTERVAL_MS = 50;
const MAX_CURRENT_AGE_S = 60;
// Each returns {title, elements}, and optionally getFleetParameters() and showFleet(fleet).
const VIEW_FACTORIES = new Map([
  ["#truck", createTruckView], ["#holds", createHoldsView], ["#servers", createServersView]]);

function listNotices(fleet) {
  const age = fleet.status ? `The fleet is shown as it was ${formatDuration(fleet.age_seconds)} ago.` : "";
  if (fleet.error) return createNotice(`${fleet.error}. Retrying. ${age}`);
  if (!fleet.complete) return createNotice(`Reading the fleet: ${formatCount(fleet.truck_count)} trucks so far.`, "");
  if (fleet.age_seconds > MAX_CURRENT_AGE_S) return createNotice(`${age} Reading it again.`, "");
  const names = listServers(fleet.status).filter((server) => !server.reachable).map((server) => server.name);
  return (names.length > 0 || !fleet.has_all_trucks) && createNotice(
    `No answer from ${names.join(", ") || "other servers"}. Trucks that reported there may be missing or outdated.`,
    "warning");
}

let viewController = new AbortController();

function openView() {
  viewController.abort();
  viewController = new AbortController();
  const {signal} = viewController;
  const [route, query] = location.hash.split("?");
  const createView = VIEW_FACTORIES.get(route) || createFleetView;
  const view = createView(new URLSearchParams(query), {signal, reloadFleet: () => loadFleet()});
  const notices = document.getElementById("notices");
  let isLoading = false;
  const loadFleet = createLoader(
    () => callApi("/fleet", view.getFleetParameters ? view.getFleetParameters() : {}),
    (fleet) => {
      isLoading = !fleet.complete && !fleet.error;
      document.body.dataset.role = fleet.role;
      setChildren(document.getElementById("identity"), `${fleet.user} (${fleet.role}) at ${fleet.endpoint}`);
      setChildren(notices, listNotices(fleet));
      if (view.showFleet && fleet.status) view.showFleet(fleet);
    },
    (error) => {
      isLoading = false;
      setChildren(notices, createNotice(error.message));
    });

  document.title = `${view.title} – haul`;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === (["#holds", "#servers"].includes(route) ? route : "#fleet");
  }
  document.querySelector("dialog").close();
  document.querySelector("main").replaceChildren(...view.elements);
  scrollTo(0, 0);
  startPolling(() => loadFleet().then(() => (isLoading ? LOADING_POLL_INTERVAL_MS : POLL_INTERVAL_MS)), signal);
}

addEventListener("hashchange", openView);
openView();
