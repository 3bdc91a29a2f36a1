// Every bank's versions and builds, round participation, and quality by version.

import { callApi } from "./api.js";
import { createBadge, createElement, createNotice, createTable, createText, refreshWhileShown, setChildren } from "./dom.js";
import { formatCount, formatDuration, formatFinish, formatTime } from "./format.js";

const REFRESH_INTERVAL_MS = 5_000;
// From `_list_search_problems` in routes/status.py.
const COVERAGE_PROBLEM = /^searches are refused: they need \d+ of \d+ sites, and these are missing: (.*)/;
const MODEL_TONES = { active: "good", building: "info", committed: "info", rejected: "bad" };
const ROUND_TONES = { committed: "good", running: "info", failed: "bad", unknown: "warning" };

export function createConsortiumPage(identity) {
  const notice = createElement("div", { role: "status" }, createText("p.muted", "Loading…"));
  const ownBank = createElement("div");
  const content = createElement("div.stack");
  const page = createText("div.stack", notice, ownBank, content);
  let lastUpdateTime = null;

  async function refresh() {
    const [overview, status] = await Promise.allSettled([callApi("v1/consortium"), callApi("v1/status")]);
    if (overview.value) {
      lastUpdateTime = Date.now() / 1000;
      replaceKeepingPosition(content, createOverview(overview.value, identity));
    }
    content.classList.toggle("stale", !overview.value);
    const outage = overview.reason && createOutage(overview.reason, status.value, lastUpdateTime);
    // Rewriting an unchanged status region would make a screen reader repeat it.
    if (notice.textContent !== (outage?.textContent ?? "")) setChildren(notice, outage);
    setChildren(ownBank, status.value && (outage || !status.value.healthy) && createOwnStatus(status.value));
  }

  refreshWhileShown(page, refresh, REFRESH_INTERVAL_MS);
  return page;
}

function replaceKeepingPosition(content, children) {
  const listTables = () => [...content.querySelectorAll(".table")];
  const positions = listTables().map((table) => [table.scrollLeft, table === document.activeElement]);
  setChildren(content, children);
  listTables().forEach((table, index) => {
    const [scrollLeft, hasFocus] = positions[index] ?? [0, false];
    table.scrollLeft = scrollLeft;
    if (hasFocus) table.focus({ preventScroll: true });
  });
}

/** Without `status`, the own bank does not answer either, so the error says nothing about the coordinator. */
function createOutage(error, status, lastUpdateTime) {
  const age = lastUpdateTime
    ? `The figures below are from ${formatTime(lastUpdateTime)} and may be out of date.`
    : "The other banks' versions, rounds and quality cannot be shown.";
  if (!status)
    return createNotice("bad", "Your bank is unavailable", createText("p", error.message), createText("p", age));
  if (error.problem?.code !== "unavailable") return createNotice("bad", error.message, createText("p", age));
  const effect = `${status.healthy ? "Searching and loading continue. " : ""}Training and rollouts wait for it.`;
  return createNotice("warning", "The coordinator is unavailable", createText("p", `${effect} ${age}`));
}

/** A bank's status is also unhealthy if its searches lack too many of the other banks. */
function describeHealth({ site, healthy, replicas_healthy: hasHealthyReplicas, problems }) {
  if (healthy) return `Your bank, ${site}, is healthy.`;
  const missingBanks = problems.map((problem) => COVERAGE_PROBLEM.exec(problem)?.[1]).find(Boolean);
  const lacksOnlyOthers = missingBanks?.split(", ").every((bank) => !bank.startsWith(`${site} (`));
  return hasHealthyReplicas && lacksOnlyOthers
    ? "Searches are refused, because other banks are missing."
    : `Your bank, ${site}, is not healthy.`;
}

function createOwnStatus(status) {
  const version = status.active_version ?? "not confirmed";
  return createNotice(
    status.healthy ? "good" : "warning",
    `${describeHealth(status)} Active version: ${version}.`,
    status.problems.length > 0 &&
      createText(
        "ul",
        status.problems.map((problem) => createText("li", problem)),
      ),
  );
}

function createOverview(overview, identity) {
  const createSection = (title, headers, rows, explanation) =>
    createText(
      "section",
      createText("h2", title),
      rows.length ? createTable(title, headers, rows) : createText("p.card.empty", "None yet."),
      explanation && createText("p.muted.footnote", explanation),
    );
  const { sites, rounds, models } = overview;
  return [
    createTiles(overview),
    createSection(
      "Banks",
      ["Bank", "Report", "Indexes", "Estimated finish", "Rounds contributed to"],
      sites.map((site) => createBankRow(site, rounds, identity)),
    ),
    createSection(
      "Quality by version",
      ["Version", "State", "Origin", "Held-out queries", "Identifier queries"],
      models.map(createModelRow),
      "Mean reciprocal rank from 0 to 1, measured inside the banks on n queries. " +
        "Held-out queries compare with the best earlier version, and identifier queries with the one " +
        "that the round started from.",
    ),
    createSection(
      "Rounds",
      ["Round", "State", "Started", "Participation", "Result"],
      rounds.map((round) => createRoundRow(round, sites, models)),
    ),
  ];
}

/** The overview's time is an estimate only if every bank expects to finish by then. */
function describeCutover(overview) {
  const { sites, building_version: version, estimated_remaining_s: remainingSeconds } = overview;
  const listLateBanks = (isInTime) =>
    sites.filter((site) => !site.reachable || !site.builds.some(isInTime)).map(({ site }) => site).join(", ");
  const unreadyBanks = listLateBanks((build) => build.version === version && build.ready);
  if (overview.refusing_sites?.length)
    return (
      `The cutover waits for ${unreadyBanks}, beyond the rollout timeout: other members are blocked at ` +
      `${overview.refusing_sites.join(", ")}, so too few banks would answer their searches`
    );
  const isOnTime = (build) =>
    build.version === version && (build.ready || (build.estimated_remaining_s ?? Infinity) <= remainingSeconds);
  if (remainingSeconds === null && unreadyBanks) return `The cutover waits for ${unreadyBanks}`;
  const lateBanks = listLateBanks(isOnTime);
  if (!lateBanks) return `Cutover ${formatFinish(remainingSeconds)}`;
  return `The cutover waits for ${lateBanks}. The rollout timeout ends that ${formatFinish(remainingSeconds)}`;
}

function describeRunningRound({ phase, awaited_sites: awaitedSites = [] }) {
  return `Running: ${phase ?? "starting"}${awaitedSites.length ? `. It waits for ${awaitedSites.join(", ")}` : ""}`;
}

function createTiles(overview) {
  const createTile = (name, value, detail) =>
    createText(
      "div.card",
      createText("dt", name),
      createText("dd.value", String(value)),
      createText("dd.muted", detail),
    );
  const { sites, building_version: building, active_version: active } = overview;
  const countReady = (version) =>
    sites.filter(
      (site) => site.reachable && site.builds.some((build) => build.ready && build.version === version),
    ).length;
  const describeReadiness = (version) =>
    `Ready at ${countReady(version)} of ${formatCount(sites.length, "bank")}`;
  const running = overview.rounds.find((round) => round.state === "running");
  return createText(
    "dl.tiles",
    active
      ? createTile("Active version", active, describeReadiness(active))
      : createTile("Active version", "Unconfirmed", "Too few banks have confirmed it"),
    building
      ? createTile(
          "Next version",
          building,
          `${describeReadiness(building)}. ${describeCutover(overview)}`,
        )
      : createTile("Next version", "None", "No index is being built"),
    running
      ? createTile("Training", `Round ${running.round}`, describeRunningRound(running))
      : createTile(
          "Training",
          "Idle",
          `Next round ${formatFinish(Math.max(0, overview.next_round_time - Date.now() / 1000))}`,
        ),
  );
}

function createBankRow(site, rounds, identity) {
  const pendingBuild = site.builds.find((build) => !build.ready);
  const committed = rounds.filter((round) => round.state === "committed");
  const contributionCount = committed.filter((round) => round.contributors.includes(site.site)).length;
  const silence =
    site.report_age_s === null ? "no report" : `silent for ${formatDuration(site.report_age_s)}`;
  const reachableBadge = site.builds[0]?.ready
    ? createBadge("good", "current")
    : createBadge("warning", "not ready");
  return [
    [site.site, site.site === identity.site && createText("span.muted", " (your bank)")],
    site.reachable ? reachableBadge : createBadge("bad", silence),
    createText("div.builds", site.builds.map(createBuild)),
    pendingBuild ? formatFinish(site.reachable ? pendingBuild.estimated_remaining_s : null) : "–",
    committed.length ? `${contributionCount} of the last ${committed.length}` : "–",
  ];
}

function createBuild({ version, ready, fraction }) {
  if (ready) return createBadge("neutral", `v${version} ready`);
  if (fraction >= 1) return createBadge("warning", `v${version} not ready`);
  const progress = createElement("progress", {
    value: fraction,
    "aria-label": `Build of version ${version}`,
  });
  return createText(
    "span.meter",
    createBadge("info", `v${version} building`),
    progress,
    `${Math.floor(100 * fraction)}%`,
  );
}

function createModelRow(model) {
  let origin = model.version === 1 ? "Initial model" : "Published";
  if (model.round) origin = `Round ${model.round}`;
  if (model.training_skip_reason) origin += ", statistics only";
  if (model.rollback_of) origin = `Rollback to version ${model.rollback_of}`;
  return [
    String(model.version),
    createBadge(MODEL_TONES[model.state] ?? "neutral", model.state),
    [origin, model.rejection_reason && createText("p.muted", model.rejection_reason)],
    createQuality(model.evaluation, "held_out"),
    createQuality(model.evaluation, "identifier"),
  ];
}

function createQuality(evaluation, name) {
  const score = evaluation[`${name}_candidate_mrr`];
  if (score === undefined) return createText("span.muted", "not measured");
  const change = score - evaluation[`${name}_base_mrr`];
  const queryCount = evaluation[`${name}_query_count`].toLocaleString();
  const detail = `(${change < 0 ? "−" : "+"}${Math.abs(change).toFixed(3)}, n = ${queryCount})`;
  const bar = createElement("progress", { value: score, "aria-hidden": "true" });
  return createText("span.meter", bar, score.toFixed(3), createText("span.muted", detail));
}

function createRoundRow(round, sites, models) {
  const rejection = models.find(({ version }) => version === round.model_version)?.rejection_reason;
  const skipReason = round.training_skip_reason;
  const absentNames = sites.map(({ site }) => site).filter((name) => !round.contributors.includes(name));
  const participation = [
    formatCount(round.contributors.length, "bank"),
    absentNames.length > 0 && createText("p.muted", `Without ${absentNames.join(", ")}`),
  ];
  return [
    String(round.round),
    rejection ? createBadge("bad", "rejected") : createBadge(ROUND_TONES[round.state], round.state),
    round.start_time ? formatTime(round.start_time) : "–",
    round.state === "committed" ? participation : "–",
    [
      round.model_version ? `Version ${round.model_version}` : (round.failure_reason ?? round.phase),
      rejection && createText("p.muted", rejection),
      skipReason && createText("p.muted", `Statistics only: ${skipReason}`),
    ],
  ];
}
