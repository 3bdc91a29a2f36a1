"""A review that stays open while its site is restored from nothing."""

from playwright.sync_api import expect

from tests.console.support import click_button
from tests.support import wait_until
from tests.support.commands import run_command

OWNER, REQUESTER = "site-00", "site-01"


def test_review_from_before_a_restore_releases_no_other_text(cluster, open_console, tmp_path):
    loader, requester = cluster.create_client(OWNER, "loader"), cluster.create_client(REQUESTER)
    admin = cluster.create_client(OWNER, "admin", read_retry_timeout_s=60)
    loader.put_document("report", "first draft")
    request_id = requester.request_access(OWNER, "report", "reason").request_id
    admin.create_backup(tmp_path / "backup")
    loader.put_document("report", "reviewed text")
    page = open_console(OWNER, "approver")
    click_button(page, "Review")
    expect(page.get_by_text("reviewed text")).to_be_visible()
    page.get_by_label("The full text").check()

    cluster.wipe(f"{OWNER}-node-0")
    run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory)
    wait_until(lambda: admin.get_policy().closed_reason)
    cluster.wait_until_healthy(OWNER)
    admin.change_policy(reopen=True)
    loader.put_document("report", "confidential addendum")

    click_button(page, "Approve and release")
    expect(page.get_by_text("confidential addendum")).to_be_visible()
    expect(page.get_by_role("alert")).to_contain_text("nothing was released")
    assert requester.get_access_request(request_id).state == "pending"
