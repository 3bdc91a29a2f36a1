"""Actions on the console's pages."""


def submit_query(page, query):
    page.get_by_label("Query").fill(query)
    page.get_by_label("Query").press("Enter")


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).first.click()


def add_filter(page, field, comparison, value):
    click_button(page, "Add filter")
    page.get_by_label("Field").last.fill(field)
    page.get_by_label("Comparison").last.select_option(label=comparison)
    page.get_by_label("Value").last.fill(value)
