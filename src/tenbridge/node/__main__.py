from tenbridge.node.main import run
from tenbridge.service import run_module

run_module(run)
