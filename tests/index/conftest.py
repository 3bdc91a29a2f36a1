import pytest

from tenbridge._native import scan


@pytest.fixture(params=["avx512", "avx2", "portable"])
def instruction_set(request):
    try:
        previous = scan.select_instruction_set(request.param)
    except ValueError as error:
        pytest.skip(str(error))
    yield request.param
    scan.select_instruction_set(previous)
