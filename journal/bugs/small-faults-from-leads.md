# Small faults that testers had only suspected

**Found by** testers, once or by reading; see [all their leads](../earlier-leads.md). None changes a stored format or a message between processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `screen --resume` cleared rows by the results of a run of any age | The progress had no time | It starts again after a pause of an hour | `test_results_of_a_run_that_ended_long_ago_are_not_resumed` |
| `consortium` and `access list` exited with 0 beside a missing bank, and `search-batch` for only stop words | They only printed it | Exit code 1 | `test_status_fails_while_the_nodes_are_dead`, `test_batch_with_only_stop_words_fails` |
| A row with more text between two stored chunks replaced that numbered row | Only the chunks' order was compared | They must cover the text | `test_row_with_further_text_between_the_stored_chunks_is_another_row` |
| A workbook as text stored a rounded card number silently | Only tables were checked | A warning | `test_number_of_a_text_that_may_have_lost_digits_gives_a_warning` |
| `load` gave up after 5 s while no gateway ran | The SDK retries a first connection only briefly | It waits two minutes, as the manual says. So does a wrong URL, with a warning after 5 s. | `test_load_waits_for_its_first_connection` |
| "Export all holders" had one document per case | It kept the search's grouping | It drops that | `test_export_of_all_holders_ignores_the_grouping` |
| `;+LOG10(5)` and `;+HYPERLINK (…)` were not escaped | A function's name had to end in a letter, directly before its bracket | Digits count, and a space after a function that leaves the spreadsheet. Any word would have changed ordinary bullets. | `test_cells_keep_their_text` |
| `audit verify --head` refused a host with two logs | A head had to name its log | Each head must be in one of them | `test_verify_finds_each_head_in_one_of_several_logs` |
| `backup install` as root succeeded, and the node could not start | The files belonged to root | It refuses another user's directory | `test_root_installs_nothing_in_the_directory_of_another_user` |
| `cluster resize` failed after its success at a gateway of 0.2.0 | An unknown route raises another error than it expected | It expects that one | `test_local_resize_ends_at_a_gateway_without_the_route_for_wiped_nodes` |
| A closed client raised `RuntimeError` | That came from httpx | `ConfigurationError` | `test_closed_client_raises_an_error_of_the_sdk` |
| A state file kept B after the values A, B and A | The last was compared with the last finished write | A pending write counts | `test_earlier_value_replaces_one_that_is_being_written` |
| A renewed HTTPS certificate with another key type was not served | A TLS context keeps one per type | A new context, so clients also make full handshakes again | `test_certificate_with_another_key_type_replaces_the_former_one` |
| etcd logged a warning for every request, and its malformed reply was an unexpected error | It warns if a request has an `Accept` header | The header is omitted, and such a reply counts as an outage | `test_etcd_replies.py` |
| A complete request got no response if a partial one and a FIN followed | The last body decided for all | The partial request is dropped | `test_complete_request_is_answered_before_a_partial_one` |
| A file in the working directory could replace a module of three child processes | They lacked `-P` | They have it | `test_child_processes_import_no_module_of_the_working_directory` |
