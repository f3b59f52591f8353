#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "replication/consensus/voter_list.h"
#include "replication/membership/configuration_store.h"

namespace pagepool::consensus {

// The value of the group's etcd key: the last list that was proposed.
struct GroupKey {
  bool operator==(const GroupKey&) const = default;

  std::uint64_t group_id = 0;
  std::uint64_t cluster_id = 0;  // Of the etcd whose revision the writer had read.
  Term term = 0;                 // The writer's. No rule reads it.
  Term forced_term = 0;
  MemberListId list_id{};
  VoterList voters;
  // Both are zeros unless it is a claim.
  DirectoryId author_id{};
  MemberListId previous_list_id{};
  bool is_founding = false;  // No log has a list of this group yet.
  std::uint64_t log_size_bytes = 0;
  std::uint32_t page_size_bytes = 0;
};

[[nodiscard]] std::string encode_group_key(const GroupKey& key);
Result<GroupKey> decode_group_key(std::string_view text);

// The last known state of the key, and the requests for it. One is in flight at a time.
class KeyClient {
 public:
  enum class Event : std::uint8_t {
    kNone,
    kRead,
    kWritten,
    kNotWritten,  // After an error the write can still apply, until another one has.
  };

  // `random_seed` spreads the requests of a fleet over time.
  KeyClient(ConfigurationStore& store, std::uint64_t random_seed)
      : store_(store), jitter_percent_(75 + random_seed % 50) {}

  Event receive_reply(BootTime now);
  // Does nothing unless the last reply is about `max_age` old. Errors lengthen that.
  void refresh_key(BootTime now, Duration max_age);
  // Requires may_write(). It succeeds only if the key has not changed since the last reply.
  void write_key(GroupKey key);

  [[nodiscard]] bool may_write() const { return !is_pending_ && is_available(); }
  [[nodiscard]] bool is_available() const { return error_.empty(); }
  [[nodiscard]] const std::string& get_error() const { return error_; }
  [[nodiscard]] BootTime get_reply_time() const { return reply_time_; }
  // As of the last successful request. Returns null if the key is missing.
  [[nodiscard]] const GroupKey* get_key() const { return key_ ? &*key_ : nullptr; }
  // Whether the key is missing, or was written to another cluster before a restore.
  [[nodiscard]] bool is_stale() const { return !key_ || key_->cluster_id != cluster_id_; }

 private:
  Status accept_value(const StoredValue& value);

  ConfigurationStore& store_;
  std::int64_t jitter_percent_;
  bool is_pending_ = false;
  std::optional<GroupKey> written_key_;  // Of the pending request.
  std::optional<GroupKey> key_;
  std::uint64_t revision_ = 0;
  std::uint64_t cluster_id_ = 0;
  BootTime reply_time_ = BootTime::min();
  Duration retry_delay_{};
  std::string error_ = "etcd has not answered yet";
};

}  // namespace pagepool::consensus
