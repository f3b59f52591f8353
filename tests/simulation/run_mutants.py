"""Plants one bug at a time in a copy of the sources and checks that the simulation finds it.

Usage: run_mutants.py [SEED_COUNT [NAME]...]
"""

import os
import re
import runpy
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
MAP_MUTANTS = runpy.run_path(ROOT_DIRECTORY / "tests/unit/store/run_map_mutants.py")["MAP_MUTANTS"]

# name: (file under src/, original text, replacement)
MUTANTS = {
    "read_without_validation": (
        "access/page_reader.cc",
        "record.entry->load_after_copy() == observed",
        "true",
    ),
    "deferred_read_without_validation": (
        "access/page_reader.cc",
        "if (!deferred_pages_.is_pending(page->lsn)) continue;",
        "",
    ),
    "read_ignores_deferred_writes": (
        "access/page_reader.cc",
        "if (deferred_pages_.is_empty()) return false;",
        "return false;",
    ),
    "flush_ignores_a_partly_installed_write": (
        "access/page_reader.cc",
        "dependencies_->add_version(version);",
        "return;",
    ),
    "repeated_page_is_published_twice": (
        "wal/batch_builder.cc",
        "is_superseded = true",
        "is_superseded = false",
    ),
    "read_ignores_listed_writes": (
        "pool/ordering_list.cc",
        "get_listed_lsn(key).load() < list_lsn",
        "list_lsn != 0",
    ),
    "write_enters_a_later_list": (
        "access/page_writer.cc",
        "try_append_write(head,",
        "try_append_write(list_.load_head(),",
    ),
    "successor_drops_the_list": (
        "wal/ordering_list_owner.h",
        "is_open_ = true;",
        "is_open_ = false;",
    ),
    "successor_drops_the_open_batch": (
        "wal/wal_writer.cc",
        "!log_.has_open_batch()",
        "true",
    ),
    "restart_keeps_dependencies": (
        "access/commit_dependencies.h",
        "is_lost |= !is_empty();",
        "",
    ),
    "discarded_version_is_reused": (
        "wal/wal_writer.cc",
        "head_lsn_ < min_lsn",
        "min_lsn == kAnyVersion",
    ),
    "discard_is_not_reported": (
        "wal/deferred_publisher.cc",
        "state_.discarded_lsn.store(get_end_lsn());",
        "",
    ),
    "install_of_an_old_version": (
        "pool/frame_holder.cc",
        "!observed.is_stored_at(lsn)",
        "observed.is_resident()",
    ),
    "eviction_ignores_pins": (
        "pool/frame_holder.cc",
        "descriptor.may_be_pinned.load()",
        "false",
    ),
    "release_ignores_pins": (
        "resize/release_activity.cc",
        "find_pinned_huge_pages(shared, extents)",
        "HugePageSet()",
    ),
    "retained_memory_is_released_while_pinned": (
        "resize/retained_memory.cc",
        "= find_pinned_huge_pages(shared, extents);",
        ";",
    ),
    "retained_memory_is_not_recorded": (
        "resize/retained_memory.cc",
        "get_extent_mask(shared.get_config(), extent, pages)",
        "0 * pages.size()",
    ),
    "retained_memory_is_never_released": (
        "resize/memory_monitor.cc",
        "release_unpinned_memory(extent_count);",
        "",
    ),
    "holder_revokes_its_pinned_pages": (
        "registry/participant.cc",
        "mapping_.add_slot(slot_index);",
        "",
    ),
    "grow_forgets_old_pins": (
        "pool/free_frames.cc",
        "[pin.frame_index].may_be_pinned.store(true)",
        "[pin.frame_index].may_be_pinned.store(false)",
    ),
    "frames_of_killed_drain_threads_stay_held": (
        "resize/resize_machine.cc",
        "reclaim_drain_frames(shared_);",
        "",
    ),
    "drain_forgets_frames_that_a_thread_skipped": (
        "resize/drain_threads.cc",
        "skipped_frames.push_back(index);",
        "skipped_frames.reserve(index);",
    ),
    "reclaim_frees_submitted_frames": (
        "pool/frame_holder.cc",
        "is_submitted ? 0 :",
        "is_submitted && false ? 0 :",
    ),
    "log_read_ignores_the_tail": (
        "storage/page_locator.cc",
        "location.source != ImageSource::kVolume &&",
        "false &&",
    ),
    "log_write_without_sync": (
        "wal/log_appender.cc",
        "{.operation = operation,",
        "{.operation = operation == IoOperation::kDurableWrite ? IoOperation::kWrite : operation,",
    ),
    "log_syncs_overlap": (
        "wal/log_appender.cc",
        "element.second.start_time > time &&",
        "element.second.start_time > time && false &&",
    ),
    "log_sync_covers_later_writes": (
        "wal/log_appender.cc",
        "*image.first_sync_tag <= sync_tag",
        "true",
    ),
    "log_reuse_ignores_late_writes": (
        "wal/log_appender.cc",
        "log_file_->is_locked_by_others().value_or(true)",
        "false",
    ),
    "record_precedes_the_read_back": (
        "wal/log_appender.cc",
        "enqueue_request(IoOperation::kRead, batch_lsn, now, sync_tag);",
        "enqueue_request(IoOperation::kRead, batch_lsn, now, sync_tag);"
        "if (batch_lsn == log_.durable_lsn.load() && log_.write_errno.load() == 0)"
        "  commit_writer_.enqueue_write(*engine_, image.batch->header.next_lsn, now);",
    ),
    "witness_precedes_the_read_back": (
        "wal/log_appender.cc",
        "enqueue_request(IoOperation::kRead, batch_lsn, now, sync_tag);",
        "enqueue_request(IoOperation::kRead, batch_lsn, now, sync_tag);"
        "if (batch_lsn == log_.durable_lsn.load() && log_.write_errno.load() == 0)"
        "  witness_.raise_copy(image.batch->header.next_lsn, now);",
    ),
    "flush_covers_a_later_commit_record": (
        "wal/log_appender.cc",
        "handle_flush(attempt.commit_lsn)",
        "handle_flush(commit_writer_.get_unflushed_lsn())",
    ),
    "flush_covers_a_later_witness": (
        "wal/log_appender.cc",
        "handle_flush(attempt.witness_lsn,",
        "handle_flush(witness_.get_unflushed_lsn(),",
    ),
    "commit_record_needs_no_flush": (
        "wal/commit_writer.cc",
        "if (!shares_flush_) handle_flush",
        "handle_flush",
    ),
    "failed_flush_keeps_the_commit_record": (
        "wal/log_appender.cc",
        "commit_writer_.forget_unflushed_writes();",
        "",
    ),
    "failed_flush_keeps_a_commit_record_in_flight": (
        "wal/commit_writer.cc",
        "may_be_discarded = true",
        "may_be_discarded = false",
    ),
    "failed_flush_keeps_the_witness": (
        "wal/log_appender.cc",
        "witness_.forget_unflushed_writes();",
        "",
    ),
    "successor_lowers_the_commit_record": (
        "wal/commit_writer.cc",
        "writer.requested_lsn_ = record.durable_lsn;",
        "",
    ),
    "commit_record_outlives_its_batch": (
        "wal/log_appender.cc",
        "PAGEPOOL_TRY(reset_commit_file());",
        ";",
    ),
    "commit_record_of_a_predecessor_outlives_its_batch": (
        "wal/log_appender.cc",
        "prepare_reset(first_lsn, first_lsn < predecessor_end_lsn_)",
        "prepare_reset(first_lsn, false)",
    ),
    "reply_ignores_the_flush_of_the_witness": (
        "wal/witness_writer.cc",
        "is_synced = lsn <= synced_lsn_",
        "is_synced = lsn <= written_lsn_",
    ),
    "witness_on_another_disk_shares_the_flush": (
        "wal/witness_writer.cc",
        " && can_share_flush(copy_, *flushed_log_, flush_policy_)",
        "",
    ),
    "witness_is_not_synced": (
        "wal/witness_writer.cc",
        "return copy_.sync_data();",
        "return {};",
    ),
    "witness_is_not_lowered": (
        "wal/wal_writer.cc",
        "witness_.try_lower_copy() && ",
        "",
    ),
    "successor_does_not_lower_the_witness": (
        "wal/witness_writer.cc",
        "kFirstCopyTimeout : kWitnessTimeout) {",
        "kFirstCopyTimeout : kWitnessTimeout) { log_.witness.max_copy_lsn.store(0);",
    ),
    "failed_replacement_lowers_the_witness": (
        "wal/witness_writer.cc",
        "delay_ = {};",
        "delay_ = {}; log_.witness.max_copy_lsn.store(0);",
    ),
    "flush_covers_a_later_witness_file": (
        "wal/witness_writer.cc",
        "++replacement_count_;",
        "",
    ),
    "stuck_witness_has_no_timeout": (
        "wal/witness_writer.cc",
        "if (now - *timeout_start_time_ < timeout_) return false;",
        "if (now - *timeout_start_time_ < 1000 * timeout_) return false;",
    ),
    "read_tickets_never_expire": (
        "wal/disk_queue_controller.cc",
        "if (now >= expiry_time_)",
        "if (false)",
    ),
    "abandoned_batches_are_not_erased": (
        "wal/log_appender.cc",
        "end_lsn = log_.ordered_lsn.load()",
        "end_lsn = log_.published_lsn.load()",
    ),
    "conflict_check_ignores_pending_writes": (
        "wal/batch_builder.cc",
        "unpublished_versions_.find(key)",
        "unpublished_versions_.end()",
    ),
    "checkpoint_syncs_only_checksums": (
        "checkpoint/volume_file_writer.cc",
        "{&volume->pages, &volume->checksums}",
        "{&volume->checksums}",
    ),
    "checkpoint_writes_a_page_twice": (
        "checkpoint/in_place_writer.cc",
        "|| checksums_.contains(page.key)",
        "",
    ),
    "early_checkpoint_outlives_its_log_position": (
        "checkpoint/checkpoint_round.cc",
        "context_.early_checkpoints.remove_range(index_.first_lsn, index_.end_lsn);",
        "",
    ),
    "old_write_stays_in_the_log": (
        "checkpoint/log_age.h",
        "return expired_lsn_;",
        "return 0;",
    ),
    "rewritten_page_stays_in_the_log": (
        "checkpoint/round_plan.cc",
        ".needs_successor = includes_successors",
        ".needs_successor = false",
    ),
    "writers_wait_for_a_whole_round": (
        "wal/write_throttle.h",
        "end_lsn - progress_lsn",
        "0 * progress_lsn",
    ),
    "admission_ignores_the_sweep": (
        "checkpoint/checkpoint_scheduler.cc",
        "sweep_.count_awaited_images(*round_)",
        "0",
    ),
    "overdue_read_keeps_its_buffer": (
        "checkpoint/sweep_batch.cc",
        "read.buffer = context_.buffers.allocate_buffer(buffer.bytes.size());",
        "",
    ),
    "run_images_are_not_synced": (
        "checkpoint/checkpoint_round.cc",
        "PAGEPOOL_TRY(files->images.sync_data());",
        "",
    ),
    "run_index_is_not_synced": (
        "checkpoint/checkpoint_round.cc",
        "return files->indexes.sync_data();",
        "return {};",
    ),
    "run_index_omits_in_place_pages": (
        "checkpoint/checkpoint_round.cc",
        "if (version.lsn == page.lsn)",
        "if (false)",
    ),
    "run_starts_inside_a_sweep_batch": (
        "checkpoint/checkpoint_round.cc",
        "sweep_end.value_or(",
        "(",
    ),
    "run_starts_before_its_predecessor": (
        "checkpoint/checkpoint_round.cc",
        "is_before(sweep_position, previous.start_position.load())",
        "false",
    ),
    "sweep_passes_an_uncommitted_run": (
        "checkpoint/checkpoint_round.h",
        "stage_ == Stage::kSpill;",
        "stage_ != Stage::kInPlace;",
    ),
    "in_place_writes_overlap_a_sweep_batch": (
        "checkpoint/checkpoint_round.cc",
        "= sweep_end.has_value();",
        "= sweep_end.has_value() && !context_.writer.is_idle();",
    ),
    "spare_reuse_ignores_late_writes": (
        "checkpoint/spare_space.cc",
        "if (!is_locked)",
        "if (!is_locked && false)",
    ),
    "segment_is_reused_before_its_last_key_is_swept": (
        "pool/run_table.cc",
        "segment.last_key.load());",
        "segment.first_key.load());",
    ),
    "reserved_segment_is_freed": (
        "checkpoint/spare_space.cc",
        "used_segments = reserved_segments_;",
        "used_segments;",
    ),
    "run_index_overwrites_a_live_one": (
        "checkpoint/spare_space.cc",
        "other.size_bytes >= size_bytes",
        "other.offset_bytes + other.size_bytes >= size_bytes",
    ),
    "successor_ignores_a_pending_commit": (
        "checkpoint/checkpoint_scheduler.cc",
        "committer_.is_pending() && committing_job_ == Job::kNone",
        "false",
    ),
    "tail_is_published_before_its_run": (
        "checkpoint/checkpoint_committer.cc",
        "spare_.end_run_number.store(",
        "shared_.header->log.tail_lsn.store(commit.tail_lsn); spare_.end_run_number.store(",
    ),
    "sweep_writes_a_bad_read_back": (
        "checkpoint/sweep_batch.cc",
        " && can_rewrite_page(key, bytes)",
        "",
    ),
    "spare_read_ignores_the_sweep": (
        "storage/page_locator.cc",
        "location.source != ImageSource::kVolume &&",
        "location.source == ImageSource::kLog &&",
    ),
    "run_search_is_not_validated": (
        "pool/run_table.cc",
        "if (spare_.sweep_position.load() == position &&",
        "if (true ||",
    ),
    "recovery_ignores_the_sweep_position": (
        "recovery/recovery.cc",
        "sweep_position.store(record.sweep_position)",
        "sweep_position.store(round_down(record.sweep_position, kSweepCycle))",
    ),
    "write_passes_a_pending_truncation": (
        "wal/batch_builder.cc",
        "record && record->id == key.volume_id",
        "false && record->id == key.volume_id",
    ),
    "tail_passes_an_unstored_volume_record": (
        "checkpoint/checkpoint_scheduler.cc",
        "store_records_below(end_lsn)",
        "store_records_below(0)",
    ),
    "catalog_precedes_its_checksum_blocks": (
        "checkpoint/catalog_writer.cc",
        "files.checksums.sync_data()",
        "files.pages.sync_data()",
    ),
    "catalog_precedes_its_directory_entries": (
        "checkpoint/catalog_writer.cc",
        "sync_directory(paths_.get_volume_directory())",
        "Status()",
    ),
    "replay_trusts_truncated_checksums": (
        "recovery/version_recovery.cc",
        "catalog.list_stored_volumes()",
        "catalog.list_volumes()",
    ),
    "replay_skips_a_deletion": (
        "storage/catalog.cc",
        "return !is_live();",
        "return !is_live() || record.sequence == 0;",
    ),
    "run_ignores_truncations": (
        "storage/stored_runs.cc",
        "!truncations_.voids_image(page.key, lsn)",
        "true",
    ),
    "grow_serves_unpopulated_memory": (
        "resize/populate_activity.cc",
        "std::min(operation_.get_unpopulated_extents().first, max_end)",
        "max_end",
    ),
    "batch_in_an_excluded_range": (
        "wal/excluded_ranges.h",
        "std::min(get_wrap_lsn(lsn), find_excluded_lsn(lsn + 1) - 1) - lsn",
        "get_wrap_lsn(lsn) - lsn",
    ),
    "grow_successor_releases_usable_memory": (
        "resize/resize_machine.cc",
        "plan_release(exclude_usable_extents(shared_, operation_.get_unpopulated_extents()))",
        "plan_release(operation_.get_changed_extents())",
    ),
    "grow_rollback_without_a_drain": (
        "resize/resize_machine.cc",
        "if (end_frame > get_first_frame()) {",
        "set_allocation_limit(shared_, get_first_frame()); if (end_frame == 0) {",
    ),
    "grow_rollback_ignores_attached_steps": (
        "resize/resize_machine.cc",
        "/*waits_for_attached=*/true",
        "false",
    ),
    "resize_overlaps_the_startup_population": (
        "resize/resize_machine.cc",
        "!startup_population_.stop_threads()",
        "false",
    ),
    "mapping_ignores_a_missing_chunk": (
        "registry/pool_mapping.cc",
        "missing != nullptr ?",
        "missing != nullptr && false ?",
    ),
    "proxy_arrival_inside_a_call": (
        "registry/barrier.cc",
        "slot.step_count.load() % 2 == 0",
        "true",
    ),
    "futex_sleeper_is_not_woken": (
        "registry/waker.cc",
        "mode == WaitMode::kFutex",
        "false",
    ),
    "supervisor_reclaims_no_frames": (
        "supervisor/supervisor.cc",
        "reclaim_slot_frames(shared_, index);\n",
        "",
    ),
    "exit_before_the_join_is_ignored": (
        "supervisor/server_processes.cc",
        "if (child.slot_index) record_owner_exit",
        "if (false) record_owner_exit",
    ),
    "watchdog_kills_a_starved_process": (
        "supervisor/watchdog.cc",
        "was_in_state(ThreadState::kRunnable)",
        "false",
    ),
    "watchdog_kills_an_attached_process_without_a_shrink": (
        "supervisor/stall_monitor.cc",
        "&& slot.blocks_resize.load()",
        "",
    ),
    "watchdog_waits_three_timeouts": (
        "supervisor/watchdog.cc",
        "history.stall_duration < timeout",
        "history.stall_duration < 3 * stall_timeout_",
    ),
    "fenced_process_gets_no_successor": (
        "supervisor/supervisor.cc",
        "processes_.abandon_slot(index);",
        "",
    ),
    "process_is_fenced_without_a_kill": (
        "supervisor/stall_monitor.cc",
        "processes_.kill_child(pid);",
        "",
    ),
    "every_service_stores_the_log_tail": (
        "registry/service.cc",
        "participant.end_step();",
        "shared.header->log.tail_lsn.fetch_add(0); participant.end_step();",
    ),
    "connection_moves_during_a_system_call": (
        "supervisor/connection_router.cc",
        "record.is_in_system_call.load()",
        "false",
    ),
    "takeover_loses_received_bytes": (
        "server/worker/connection_stream.cc",
        "state_.input_end += get_commit().received.get_size_bytes();",
        "",
    ),
    "takeover_repeats_sent_bytes": (
        "server/worker/connection_stream.cc",
        "advance_output(get_commit().sent.get_size_bytes())",
        "advance_output(0)",
    ),
    "library_reads_from_a_dead_instance": (
        "library/session.h",
        ": read_page(key, destination)",
        ": (ScopedStep(participant_), reader_).read_page(key, destination)",
    ),
    "takeover_reuses_held_frames": (
        "pool/stopped_pool.cc",
        "observed.state == FrameState::kHeld && is_slot_in_step(observed.owner_slot_index)",
        "false",
    ),
    "takeover_ignores_pins": (
        "pool/frame_adoption.cc",
        "pool.append_pinned_frames(indexes);",
        "",
    ),
    "takeover_adopts_old_versions": (
        "pool/frame_adoption.cc",
        "!record.value.is_stored_at(lsn)",
        "record.entry == nullptr || record.value.is_resident()",
    ),
    "lost_write_is_reported_as_recovered": (
        "library/write_outcome.cc",
        "batch->next_lsn <= *recovered_lsn",
        "true",
    ),
    "write_fence_does_not_wait": (
        "access/write_fence.cc",
        "return pending_queues_.empty();",
        "return true;",
    ),
    "majority_truncation_discards_matching_batches": (
        "replication/member_session.cc",
        "std::max(common_lsn, standing_.committed_lsn)",
        "standing_.committed_lsn",
    ),
    "majority_copy_counts_as_a_confirmation": (
        "replication/term_stream.cc",
        ".confirmed_lsn = progress.durable_lsn",
        ".confirmed_lsn = is_streaming ? progress.durable_lsn : recent_->get_head_lsn()",
    ),
    "majority_old_disk_is_complete": (
        "replication/majority_replicator.cc",
        " && stored.log_rank == confirmed.get_rank()",
        "",
    ),
    "member_confirms_after_one_flush": (
        "wal/log_appender.cc",
        "std::min(commit_writer_.get_stored_lsn(), witness_.get_synced_lsn())",
        "UINT64_MAX",
    ),
    "member_syncs_its_witness_late": (
        "wal/log_appender.cc",
        "std::min(commit_writer_.get_stored_lsn(), witness_.get_synced_lsn())",
        "commit_writer_.get_stored_lsn()",
    ),
    "member_syncs_its_commit_record_late": (
        "wal/log_appender.cc",
        "std::min(commit_writer_.get_stored_lsn(), witness_.get_synced_lsn())",
        "witness_.get_synced_lsn()",
    ),
    "member_record_precedes_the_first_flush": (
        "wal/member_recorder.cc",
        "advance_end(log_end_, verified_lsn);",
        "advance_end(log_end_, kAnyVersion);",
    ),
    "member_votes_before_the_sync": (
        "wal/log_appender.cc",
        "witness_.get_synced_lsn()), get_verified_lsn());",
        "witness_.get_synced_lsn()) + (images_.empty() ? 1 : 0), get_verified_lsn());",
    ),
    "member_overwrites_its_last_record": (
        "wal/commit_writer.cc",
        "slot_index_ = (slot_index_ + 1) % kSlotsPerCommitRange;",
        "member_slots_ = {};",
    ),
    "member_successor_overwrites_the_last_record": (
        "wal/commit_writer.cc",
        "member_state_->commit_range_index.load() == index",
        "false",
    ),
    "member_erases_before_lowering": (
        "wal/wal_writer.cc",
        "!majority_->get_recorder().is_record_stored() ||",
        "",
    ),
    "member_lowers_a_witness_that_is_ahead": (
        "wal/member_recorder.cc",
        "keeps_witness ? stored_.record.confirmed : log_end_",
        "log_end_",
    ),
    "member_publishes_durable_records": (
        "wal/majority_log.cc",
        "? member_.acknowledged_lsn : member_.committed_lsn).load();",
        "? member_.acknowledged_lsn.load() : kAnyVersion);",
    ),
    "member_publishes_a_list_before_it_is_stored": (
        "wal/majority_log.cc",
        "(batch.has_control_record() &&",
        "(batch.volume_record_number != 0 &&",
    ),
    "member_acknowledges_a_detached_write": (
        "wal/batch_publisher.cc",
        "result = {ErrorCode::kOutcomeUnknown};",
        "",
    ),
    "member_flush_survives_a_detachment": (
        "wal/batch_publisher.cc",
        "if (has_client_requests && batch.next_lsn != batch.lsn) {",
        "if (false) {",
    ),
    "member_caches_pages_behind_a_volume_record": (
        "wal/majority_log.cc",
        "member_.has_unpublished_volume_record(log_)",
        "false",
    ),
    "member_recovery_publishes_the_durable_log": (
        "recovery/recovery.cc",
        "member ? member->record.committed.lsn : UINT64_MAX",
        "UINT64_MAX",
    ),
    "member_recovery_leaves_the_witness_behind": (
        "recovery/member_recovery.cc",
        "VoterState(), end, committed}",
        "VoterState(), committed, committed}",
    ),
    "member_ignores_its_witness": (
        "recovery/member_recovery.cc",
        "keep_confirmation(witness.copy->record.confirmed);",
        ";",
    ),
    "member_witness_lacks_the_term": (
        "recovery/member_recovery.cc",
        "voter.term = witnessed.term;",
        "",
    ),
    "member_keeps_its_id_without_a_witness": (
        "recovery/member_recovery.cc",
        'return "its host witness is missing";',
        "return nullptr;",
    ),
    "group_commits_without_standbys": (
        "replication/primary_stream.cc",
        "committed_lsn = std::min(committed_lsn, get_progress(address).durable_lsn);",
        "std::ignore = address;",
    ),
    "group_lease_never_ends": (
        "layout/group_state.h",
        "now < lease_deadline.load_after_copy()",
        "now < BootTime::max()",
    ),
    "group_flush_survives_a_demotion": (
        "wal/wal_writer.cc",
        "if (!is_committed) publisher_.discard_deferred_pages();",
        "",
    ),
    "group_acknowledges_after_a_demotion": (
        "wal/batch_publisher.cc",
        "is_committed ? write.result : failure",
        "is_committed || is_installed ? write.result : failure",
    ),
    "group_term_has_no_gap": (
        "replication/member_log.h",
        "config.get_deferred_block_count() + 1",
        "config.get_blocks_per_page()",
    ),
    "group_copy_keeps_uncommitted_pages": (
        "replication/page_comparison.cc",
        "version != other",
        "version.lsn > other.lsn",
    ),
    "group_trusts_a_restarted_member": (
        "replication/membership/election.cc",
        "if (!is_log_complete()) {",
        "if (false) {",
    ),
    # The rules of spec/store_device.pml and spec/store_space.pml.
    "store_without_free_after_commit": (
        "store/cleaner.cc",
        "  pass.phase = Phase::kCommit;",
        "pass.phase = Phase::kCommit; for (const SegmentNumber segment : pass.freed_victims)"
        "context_.segments.apply_entries(std::array{SegmentEntry{segment, SegmentState::kFree}});",
    ),
    "store_without_segment_lock": (
        "store/segment_allocator.cc",
        "if (files_.is_locked({segment}).value_or(true)) {",
        "if (false) {",
    ),
    "store_without_journal_lock": (
        "store/store_committer.cc",
        "    address.reset();",
        "    std::ignore = address;",
    ),
    "store_without_sync_before_read_back": (
        "store/verified_write.cc",
        "if (phase_ == Phase::kSync) start_syncs();",
        "",
    ),
    "store_without_read_back": (
        "store/verified_write.cc",
        "stored.bytes.size()) != 0",
        "0) != 0",
    ),
    "store_without_record_verification": (
        "store/record_copier.cc",
        "decode_record(record, move.entry.get_version().checksum, page_).empty()",
        "false",
    ),
    "store_without_commit_record": (
        "store/store_committer.cc",
        "is_inherited_ = root_.sequence != context.shared.header->store.applied_sequence.load();",
        "",
    ),
    "store_without_root_lock": (
        "storage/root_file.cc",
        "if (has_lock) return",
        "if (has_lock || pair_index == 0) return",
    ),
    "store_without_root_sync": (
        "store/root_write.cc",
        "Phase::kWrite ? Phase::kSync : Phase::kReadBack",
        "Phase::kWrite ? Phase::kReadBack : Phase::kReadBack",
    ),
    "store_without_cleaner_reserve": (
        "storage/store_shares.h",
        "if (user >= SpaceUser::kControl) count += kCleanerStreamCount;\n"
        "  if (user >= SpaceUser::kPages) count += 2;",
        "",
    ),
    "store_without_map_reserve": (
        "store/segment_allocator.cc",
        "if (user < SpaceUser::kCleaner) return 0;",
        "if (user != SpaceUser::kSealer) return 0;",
    ),
    "store_without_voided_entries": (
        "store/slot_changes.cc",
        "if (!is_void) changes",
        "if (!is_void || true) changes",
    ),
    "store_without_slot_retagging": (
        "store/slot_replacer.cc",
        "slot.generation = commit.root.sequence + 1;",
        "",
    ),
    # The rules of spec/store_map.pml.
    "store_without_segment_replacement": (
        "wal/log_appender.cc",
        "!slots_->try_replace_slots(first_lsn)",
        "false",
    ),
    "store_without_log_writer_lock": (
        "wal/slot_files.cc",
        "segments_.open_for_writes(segment)",
        "File::open_path(segments_.get_path(segment), O_RDWR | O_DIRECT)",
    ),
    "store_sync_covers_other_files": (
        "wal/log_appender.cc",
        "image.target.file_index == attempt.target.file_index",
        "true",
    ),
    "store_leaks_frame_of_records": (
        "wal/batch_publisher.cc",
        "page.record.size_bytes != 0 && page.record.offset_bytes == 0",
        "false",
    ),
    "store_without_unloaded_entry": (
        "access/page_reader.cc",
        "if (is_loaded) return PageVersion{};",
        "return PageVersion{};",
    ),
    "store_condition_without_leaf": (
        "wal/batch_builder.cc",
        "if (awaits_versions(channel, request)) {",
        "if (false) {",
    ),
    "store_without_load_before_miss": (
        "pool/segment_locator.cc",
        "!leaves.is_leaf_loaded(get_map_key(key))",
        "false",
    ),
    "store_without_second_lookup": (
        "pool/segment_locator.cc",
        "if (find_location(key, lsn) != location) continue;",
        "",
    ),
    "store_without_generation_check": (
        "pool/segment_locator.h",
        "load_generation(location.segment) != location.generation",
        "load_generation(location.segment) != location.generation && false",
    ),
    "store_without_version_check": (
        "access/page_fetcher.cc",
        "if (!is_current(fetch) || check_page_key(shared_, fetch.key) != ErrorCode::kOk ||",
        "if (",
    ),
    "store_without_location_before_tail": (
        "store/store_committer.cc",
        "  remaining_pages_ = record_.pages;",
        "context_.shared.header->log.tail_lsn.store(root_.tail_lsn);"
        "remaining_pages_ = record_.pages;",
    ),
    "store_without_location_before_generation": (
        "store/store_committer.cc",
        "if (entry.state == SegmentState::kFree) store.raise_generation(entry.segment);",
        "if (entry.state == SegmentState::kData) store.raise_generation(entry.segment);",
    ),
    "store_without_location_until_sealed": (
        "volumes/volume_manager.cc",
        "  const PageTable page_table(shared_);",
        "const PageTable page_table(shared_); if (operation_.record.page_count < kPagesPerLeaf) {"
        "auto& leaf = shared_.volumes[get_volume_index(id)].first_location_leaf;"
        "for (auto index = operation_.record.page_count; leaf.load() && index < 512; ++index)"
        "shared_.location_nodes[leaf.load()].locations[index].store({}); }",
    ),
    "store_without_sealed_truncation_in_memory": (
        "store/store_committer.cc",
        "raises_tail ? record_.truncations.size() : 0",
        "raises_tail ? 0 : 0",
    ),
    "store_without_truncation_before_sealing": (
        "store/sealer.cc",
        "unapplied_lsn != 0 ? std::min",
        "false ? std::min",
    ),
    "store_without_journaled_truncation": (
        "store/slot_changes.cc",
        "changes.truncations.put_entry({volume_index, change.retained_count});",
        "",
    ),
    "store_without_sealed_victim": (
        "store/cleaner.cc",
        "  if (!pass.copier) return;",
        "commit.changes.segments.put_entry(context_.segments.make_entry("
        "context_.map.get_tables().slots.get_entries().front().segment, SegmentState::kFree));"
        "if (!pass.copier) return;",
    ),
    "store_without_load_before_cleaning": (
        "store/victim_reader.cc",
        "if (!leaves.is_leaf_loaded(record.get_key())) {",
        "if (false) {",
    ),
    "store_without_move_validation": (
        "store/cleaner.cc",
        "if (locations.load_location(move.entry.get_key()) == move.entry.get_location()) {",
        "if (true) {",
    ),
    "store_without_commit_completion": (
        "store/store_committer.cc",
        "if (!records.empty() && records.back().sequence == root_.sequence)",
        "if (false)",
    ),
    "store_without_covered_sequence": MAP_MUTANTS["COVERED_SEQUENCE"],
    "store_without_directory_recheck": MAP_MUTANTS["DIRECTORY_RECHECK"],
    "store_without_journal_in_load": MAP_MUTANTS["JOURNAL_IN_LOAD"],
    "store_without_truncations_in_load": MAP_MUTANTS["TRUNCATIONS_IN_LOAD"],
    "store_without_compare_and_swap_in_load": MAP_MUTANTS["COMPARE_AND_SWAP_IN_LOAD"],
    "store_start_ignores_logged_truncation": (
        "recovery/store_start.cc",
        "record->count_retained_pages());",
        "UINT32_MAX);",
    ),
}


def build_simulation(directory):
    command = ["ninja", "-C", directory / "build", "pagepool_simulation"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout


def run_mutant(directory, name, seed_count):
    """Returns whether the simulation failed with the mutant."""
    relative_path, original, replacement = MUTANTS[name]
    path = directory / "src" / relative_path
    source = path.read_text()
    assert source.count(original) == 1, f"{name}: '{original}' is not unique in {relative_path}"
    path.write_text(source.replace(original, replacement))
    build_simulation(directory)
    path.write_text(source)
    has_majority_commits = name.startswith(("member_", "majority_"))
    scenario_flags = ["--group"] if has_majority_commits or name.startswith("group_") else []
    command = [directory / "build/pagepool_simulation", *scenario_flags, "1", str(seed_count)]
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    if has_majority_commits:
        options["env"] = os.environ | {"PAGEPOOL_TEST_FEATURES": "majority"}
    elif name.startswith("store_"):
        options["env"] = os.environ | {"PAGEPOOL_TEST_FEATURES": "segments"}
    with subprocess.Popen(command, **options, process_group=0) as simulation:
        lines = []
        for line in simulation.stderr:
            lines.append(line.strip())
            if failure := re.match(r"seed (\d+) failed", line):
                os.killpg(simulation.pid, signal.SIGKILL)
                print(f"{name}: found by seed {failure[1]}; {lines[0]}", flush=True)
                return True
    print(f"{name}: NOT FOUND in {seed_count} seeds", flush=True)
    return False


def main():
    seed_count = int(sys.argv[1]) if len(sys.argv) > 1 else 20000
    names = sys.argv[2:] or list(MUTANTS)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "source"
        shutil.copytree(ROOT_DIRECTORY, directory, ignore=shutil.ignore_patterns("build*", ".*"))
        subprocess.run(
            ["cmake", "-G", "Ninja", "-B", "build", "-DPAGEPOOL_BUILD_TESTS=ON"],
            cwd=directory,
            check=True,
            capture_output=True,
        )
        found_count = sum(run_mutant(directory, name, seed_count) for name in names)
    print(f"found {found_count} of {len(names)} planted bugs")
    return 0 if found_count == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
