import sys
from pathlib import Path

from tenbridge.gateway.main import run

run(Path(sys.argv[1]))
