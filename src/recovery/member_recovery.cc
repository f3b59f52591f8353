#include "recovery/member_recovery.h"

#include <algorithm>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "platform/aligned_buffer.h"
#include "recovery/instance_id.h"
#include "recovery/witness_key.h"
#include "storage/commit_file.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

Result<FoundMemberWitness> read_member_witness(const DataPaths& paths, const SharedState& shared) {
  const StoredHostWitness files = read_host_witness(make_member_witness_key(paths, shared));
  FoundMemberWitness witness{.mapped_sequence = files.mapped_record.acknowledged_lsn};
  for (const std::string& path : files.paths) {
    PAGEPOOL_ASSIGN(const auto copy, read_member_record(path, shared.get_config().instance_id));
    if (copy && (!witness.copy || copy->sequence > witness.copy->sequence)) witness.copy = *copy;
  }
  return witness;
}

// Returns why the member cannot keep its id, or null.
const char* find_identity_loss(const std::optional<SequencedMemberRecord>& stored,
                               const FoundMemberWitness& witness) {
  if (!stored) return "it has no current commit record";
  if (!witness.copy) return "its host witness is missing";
  if (witness.copy->record.voter.directory_id != stored->record.voter.directory_id)
    return "its host witness belongs to another directory";
  if (witness.copy->sequence < witness.mapped_sequence) return "its host witness is an older copy";
  return nullptr;
}

// Batches below the stored commit can be from before the directory joined its group.
LogEnd extend_log_end(LogEnd end, std::span<const DecodedBatch> batches) {
  for (const auto& [header, checksum] : batches) {
    if (header.lsn < end.lsn) continue;
    if (!header.group_record.empty()) end.group = load_group_record(header);
    end.lsn = header.next_lsn;
  }
  return end;
}

SequencedMemberRecord make_sequenced_record(const SharedState& shared) {
  const MemberState& member = shared.header->member;
  return {shared.get_config().instance_id, shared.get_config().start_epoch,
          member.record_sequence.load(), member.stored.load().record};
}

void publish_uncommitted_tail(std::span<const DecodedBatch> batches, const SharedState& shared) {
  if (batches.empty()) return;
  LogState& log = shared.header->log;
  const auto& [last_header, last_checksum] = batches.back();
  log.detached_lsn.store(last_header.next_lsn);
  log.recovered_lsn = last_header.next_lsn;
  log.ordered_lsn.store(last_header.next_lsn);
  log.published_header_checksum = last_checksum;
  log.published_origin = last_header.origin;
  log.min_version_lsn.store(last_header.next_lsn + shared.get_config().get_deferred_block_count());
  for (const auto& [header, checksum] : batches) {
    if (header.volume_record) shared.header->member.volume_record_end_lsn.store(header.next_lsn);
  }
}

}  // namespace

HostWitnessKey make_member_witness_key(const DataPaths& paths, const SharedState& shared) {
  const std::string_view address = shared.header->group.own_address.get_text();
  HostWitnessKey key = make_host_witness_key(paths, shared.get_config().instance_id);
  key.instance_id += fmt::format("-{:08x}", compute_crc32c(std::as_bytes(std::span(address))));
  key.configured_directory.clear();
  return key;
}

Result<std::optional<SequencedMemberRecord>> load_member_record(const DataPaths& paths,
                                                                const InstanceRecord& instance) {
  if (!instance.has_feature(TestFeature::kMajority)) return std::nullopt;
  PAGEPOOL_ASSIGN(const auto record,
                  read_member_record(paths.get_commit_path(), instance.instance_id));
  if (!record || !is_member_record_current(*record, instance.start_epoch)) return std::nullopt;
  return std::optional<SequencedMemberRecord>(*record);
}

StoredMemberState choose_member_state(const std::optional<SequencedMemberRecord>& stored,
                                      const FoundMemberWitness& witness, const LogEnd& committed,
                                      const LogEnd& end, const DirectoryId& new_id) {
  StoredMemberState state{
      {stored ? stored->record.voter : VoterState(), end, committed}, end.get_rank(), end.group};
  VoterState& voter = state.record.voter;
  const auto keep_confirmation = [&](const LogEnd& confirmed) {
    if (confirmed.get_rank() > state.record.confirmed.get_rank())
      state.record.confirmed = confirmed;
  };
  if (stored) keep_confirmation(stored->record.confirmed);
  if (witness.copy) {
    const VoterState& witnessed = witness.copy->record.voter;
    if (witnessed.term > voter.term ||
        (witnessed.term == voter.term && voter.voted_id == DirectoryId{})) {
      voter.term = witnessed.term;
      voter.voted_id = witnessed.voted_id;
    }
    if (stored && witnessed.directory_id == voter.directory_id)
      keep_confirmation(witness.copy->record.confirmed);
  }
  if (find_identity_loss(stored, witness) != nullptr) voter.directory_id = new_id;
  return state;
}

Status recover_member(const DataPaths& paths, HeaderTag header_tag,
                      const std::optional<SequencedMemberRecord>& stored, const LogScan& log,
                      const SharedState& shared) {
  LogEnd committed;
  if (stored && stored->record.committed.lsn <= log.end_lsn)
    committed = extend_log_end(stored->record.committed, log.batches);
  committed.lsn = log.end_lsn;
  const LogEnd end = extend_log_end(committed, log.uncommitted_batches);
  PAGEPOOL_ASSIGN(const FoundMemberWitness witness, read_member_witness(paths, shared));
  const StoredMemberState state =
      choose_member_state(stored, witness, committed, end, generate_instance_id());
  if (const char* reason = find_identity_loss(stored, witness);
      reason != nullptr && (stored || witness.copy)) {
    log_warning("'{}' is no voter until its group adds it again, because {}", paths.data_directory,
                reason);
  } else if (const MemberRank rank = state.record.confirmed.get_rank(); rank != state.log_rank) {
    log_warning(
        "'{}' is an older or damaged copy: its log ends at term={} lsn={}, but this member has "
        "confirmed term={} lsn={}",
        paths.data_directory, end.group.term, end.lsn, rank.term, rank.end_lsn);
  }

  MemberState& member = shared.header->member;
  member.stored.store(state);
  member.requested_voter.store(state.record.voter);
  member.newest_group.store(end.group);
  member.committed_lsn.store(committed.lsn);
  member.commit_range_index.store(kCommitRangeCount);
  member.record_sequence.store(
      1 + std::max({stored ? stored->sequence : 0, witness.copy ? witness.copy->sequence : 0,
                    witness.mapped_sequence}));
  shared.header->stream.stored_lock_epoch.store(end.group.record.lock_epoch);
  publish_uncommitted_tail(log.uncommitted_batches, shared);
  PAGEPOOL_TRY(store_member_record(paths, header_tag.value, make_sequenced_record(shared)));
  PAGEPOOL_FAILPOINT("member.after_start_record");
  return {};
}

Status stage_member_log(const DataPaths& paths, const InstanceRecord& instance,
                        const MovedMemberLog& member) {
  const LogRing& log = member.previous_log;
  const std::string path = get_staging_path(paths.get_log_path());
  if (log.instance.log_block_count != instance.log_block_count)
    return make_error(ErrorCode::kInvalidArgument, "cannot change --wal-size of a group's member");
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR | O_DIRECT));
  for (const auto& [header, checksum] : member.uncommitted_batches) {
    const AlignedBuffer blocks(get_stored_batch_size(header, instance.page_size_bytes));
    PAGEPOOL_TRY(read_until_confirmed(*log.get_file(header.lsn), log.get_offset_bytes(header.lsn),
                                      blocks.get_bytes()));
    PAGEPOOL_TRY(write_and_verify(file, log.get_offset_bytes(header.lsn), blocks.get_bytes()));
  }
  PAGEPOOL_TRY(persist_log_identity(path, instance, paths.data_directory, log.header_tag));
  SequencedMemberRecord record = member.record;
  record.epoch = instance.start_epoch;
  ++record.sequence;
  return store_member_record(paths, log.header_tag.value, record);
}

Result<HostWitness> create_member_witness(const DataPaths& paths, const SharedState& shared) {
  const SequencedMemberRecord record = make_sequenced_record(shared);
  const HostWitness witness =
      HostWitness::create(make_member_witness_key(paths, shared), {kMemberWitnessEpoch, 0});
  if (!witness.is_enabled()) {
    return make_error(ErrorCode::kIo, "a member of a group needs a host witness; {}",
                      kFailingWitnessRemedy);
  }
  std::vector<std::byte> blocks(kMemberWitnessBlockCount * kBlockSizeBytes);
  for (std::size_t offset = 0; offset < blocks.size(); offset += kBlockSizeBytes) {
    store_record(witness.make_block(record.sequence), std::span(blocks).subspan(offset));
    encode_member_record(record, std::span(blocks).subspan(offset));
  }
  if (const Result<File> copy = witness.replace_copy(blocks); !copy)
    return make_error(copy.error().code, "{}; {}", copy.error().message, kFailingWitnessRemedy);
  witness.store_acknowledged_lsn(record.sequence);
  PAGEPOOL_FAILPOINT("member.after_start_witness");
  return witness;
}

}  // namespace pagepool
