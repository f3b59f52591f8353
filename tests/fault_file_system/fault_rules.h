#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <istream>
#include <mutex>
#include <optional>
#include <string>

namespace pagepool {

enum class FileOperation : std::uint8_t { kRead, kWrite, kSync, kAllocate };

// The comments name the meaning of FaultRule::argument.
enum class FaultAction : std::uint8_t {
  kDelay,       // Milliseconds to wait before the operation.
  kDelayReply,  // Milliseconds to wait after it, so that a read returns outdated bytes.
  kThrottle,    // Bytes per second for all matching operations together.
  kFail,        // The errno. A failed sync discards the file's unsynced data.
  kFailSlowly,  // Milliseconds that each operation, one at a time, takes to fail with EIO.
  kFailAt,      // An offset. The operations that include it fail with EIO.
  kTear,        // Bytes of a write that are stored. It reports success, so 0 drops the write.
  kMisplace,    // Bytes that are added to the offset.
  kCutPower,    // The seed of a power loss during the operation.
};

struct FaultRule {
  FileOperation operation{};
  std::string path_pattern;  // For fnmatch(3); a path starts with "/" at the mount point.
  FaultAction action{};
  std::int64_t argument = 0;
  std::uint64_t skip_count = 0;  // Matches that pass before the first one fires.
  std::uint64_t max_fire_count = 0;

  // Guarded by FaultRules::mutex_, as is skip_count.
  std::uint64_t fire_count = 0;
  bool is_removed = false;
  std::chrono::steady_clock::time_point busy_until;
};

// Parses "OPERATION PATTERN ACTION ARGUMENT SKIP_COUNT MAX_FIRE_COUNT".
std::optional<FaultRule> parse_fault_rule(std::istream& input);

// Thread-safe. Rules are never freed, so pointers to them stay valid.
class FaultRules {
 public:
  std::size_t add_rule(const FaultRule& rule);
  void remove_rule(std::size_t index);
  // Waits for power losses that have fired, so that a later restore_power cannot precede them.
  std::uint64_t get_fire_count(std::size_t index);

  // Returns the first rule that fires for this operation, or nullptr.
  FaultRule* fire_rule(FileOperation operation, const std::string& path);
  // Must follow each firing of a kCutPower rule.
  void finish_power_loss();

  // Blocks for the rule's delay, or until the rule is removed.
  void wait_for_delay(FaultRule& rule, std::size_t size_bytes);

 private:
  std::mutex mutex_;
  std::condition_variable removal_;
  std::condition_variable power_loss_end_;
  std::deque<FaultRule> rules_;
  int pending_power_loss_count_ = 0;
};

}  // namespace pagepool
