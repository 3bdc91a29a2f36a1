from hypothesis import example, given, settings
from hypothesis import strategies as st

from tenbridge.encoder.features import locate_tokens, split_at_tokens


@settings(derandomize=True, deadline=None)
@example("".join(f"a{chr(code)}b {chr(code)} " for code in range(128)))
@example("Zoë 漢字\u0301 so\u00adft")
@given(st.text() | st.text(st.characters(max_codepoint=127)))
def test_parts_hold_the_located_tokens_and_the_whole_text(text):
    parts = split_at_tokens(text)
    assert parts[1::2] == [text[start:stop] for start, stop in locate_tokens(text)]
    assert "".join(parts) == text
