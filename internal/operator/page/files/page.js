// Keeps the page current. The server renders all of it, and this only swaps the parts marked data-live,
// so what is being typed, scrolled or selected stays put.
"use strict";

const filter = document.getElementById("filter");
const query = new URLSearchParams(location.search);
const chosen = Object.fromEntries(["rollout", "prefix", "under", "only"].map((name) => [name, query.get(name) ?? ""]));
let timer, latest = 0;

async function refresh() {
  const mine = ++latest;
  clearTimeout(timer);
  if (document.hidden) return; // an unseen page costs the cluster nothing
  let fresh;
  try {
    const response = await fetch("./?" + new URLSearchParams({ filter: filter.value, ...chosen }), { signal: AbortSignal.timeout(20000) });
    if (response.ok) fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  } catch {
    // shown below
  }
  if (mine !== latest) return;
  document.getElementById("lost").hidden = Boolean(fresh);
  document.body.classList.toggle("lost", !fresh);
  document.title = fresh?.title ?? "Out of date · Ledgerlock";
  for (const part of fresh?.querySelectorAll("[data-live]") ?? []) {
    const shown = document.getElementById(part.id), selection = getSelection();
    const beingCopied = !selection.isCollapsed && shown.contains(selection.anchorNode);
    if (!beingCopied && shown.innerHTML !== part.innerHTML) shown.replaceChildren(...part.childNodes);
  }
  timer = setTimeout(refresh, 2000);
}

filter.addEventListener("input", refresh);
filter.form.addEventListener("submit", (event) => event.preventDefault());
document.addEventListener("visibilitychange", refresh);
document.getElementById("tiles").addEventListener("click", (event) => {
  if (!event.target.dataset.filter) return;
  event.preventDefault();
  filter.value = event.target.dataset.filter;
  refresh();
});
timer = setTimeout(refresh, 1100);
