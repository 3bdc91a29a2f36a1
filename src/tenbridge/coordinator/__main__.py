import sys
from pathlib import Path

from tenbridge.coordinator.main import run

run(Path(sys.argv[1]))
