from tenbridge.gateway.main import run
from tenbridge.service import run_module

run_module(run)
