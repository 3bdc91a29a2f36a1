from playwright.sync_api import expect

from tests.console.support import submit_query


def test_foreign_hits_say_which_words_they_contain(cluster, open_console):
    documents = [{"id": "match", "text": "hawala transfers"}, {"id": "noise", "text": "forged payslip"}]
    cluster.create_client("site-01", "loader").put_documents(documents)
    page = open_console("site-00", "analyst")
    submit_query(page, "Hawala transfer abroad")
    expect(page.locator("li .matches")).to_have_text(
        ["Contains: Hawala, transfer", "Contains none of the scored words as typed."]
    )
    cluster.create_client("site-01", "admin").change_policy(release_matched_terms=False)
    submit_query(page, "hawala")
    expect(page.locator("li .matches")).to_have_text(2 * ["This bank does not say which words match."])
