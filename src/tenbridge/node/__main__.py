import sys
from pathlib import Path

from tenbridge.node.main import run

run(Path(sys.argv[1]))
