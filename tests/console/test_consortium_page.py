"""The consortium page blames the right party, and shows each outcome as what it is."""

from playwright.sync_api import expect


def test_rejected_round_and_rollout_timeout_are_named(open_console):
    def change_overview(route):
        overview = route.fetch().json()
        model = {"version": 2, "state": "rejected", "rejection_reason": "held_out_mrr fell"}
        overview["models"].insert(0, overview["models"][0] | model)
        outcome = {"state": "committed", "model_version": 2, "training_skip_reason": "no training pairs"}
        overview["rounds"] = [{"round": 1, "contributors": [], **outcome}]
        overview["rounds"].insert(
            0, {"round": 2, "state": "running", "contributors": [], "awaited_sites": ["site-02"]}
        )
        overview["sites"][0]["builds"] = [
            {"version": 1, "ready": False, "fraction": 1, "estimated_remaining_s": None}
        ]
        route.fulfill(json=overview | {"building_version": 3, "estimated_remaining_s": 19_800})

    page = open_console("site-00", "analyst")
    page.route("**/v1/consortium", change_overview)
    page.get_by_role("link", name="Consortium").click()
    rounds = page.get_by_role("region", name="Rounds")
    expect(rounds.locator(".badge.bad")).to_have_text("rejected")
    expect(rounds).to_contain_text("Statistics only: no training pairs")
    expect(page.get_by_text("The rollout timeout ends that in 5 h 30 min")).to_be_visible()
    expect(page.get_by_text("It waits for site-02")).to_be_visible()
    expect(page.get_by_text("v1 not ready")).to_be_visible()
    page.unroute_all(behavior="ignoreErrors")


def test_outage_of_the_own_bank_is_not_blamed_on_the_coordinator(cluster, open_console):
    token = cluster.create_client("site-00", "admin").create_token("named", "loader").secret
    page = open_console("site-00", token=token)
    expect(page.get_by_role("region", name="Banks")).to_be_visible()
    cluster.kill(*cluster.list_names("node", "site-00"))
    expect(page.get_by_role("status")).to_contain_text("Your bank is unavailable", timeout=60_000)
    assert page.get_by_text("Searching and loading continue").count() == 0
