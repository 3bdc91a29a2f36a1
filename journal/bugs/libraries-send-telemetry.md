# ONNX Runtime sent telemetry from hosts with case files

**Found by** a tester of the manual, from a log line of the library.

**Symptom.** A process that loaded a frozen backbone with onnxruntime 1.32.0 wrote a device id and an event database below `~/.cache/Microsoft`.
In a network namespace without interfaces, it looked up `mobile.events.data.microsoft.com` six times in 25 s.

**Cause.** The library's official builds report by default.

**Fix.** The package `tenbridge.encoder` sets `ORT_DISABLE_TELEMETRY` and `HF_HUB_DISABLE_TELEMETRY` when it is imported, which precedes every import of those libraries.
The same run, with every module but those that need PyTorch imported, then made no lookup or connection, and wrote no such file.

**Other dependencies.** A search of the installed packages for "telemetry" also found the hub client and its `hf_xet`, which obey the second variable; LangSmith, which
traces only when the user's own program turns it on; and Arrow's OpenTelemetry support, which has no default exporter. PyTorch and `transformers` were not installed, and not run.

**Rejected.** The library's API call comes after its first event. The variable in the systemd units would miss commands, the SDK and units that are already installed.

**Cost.** A program that calls `load_encoder` has both variables set. One that imports onnxruntime first must set the variable itself.

**Test.** `test_library_is_imported_with_its_telemetry_disabled` in `tests/test_dependencies.py`.
