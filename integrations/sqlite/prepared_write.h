#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "sqlite/data_directory.h"
#include "sqlite/sqlite_error.h"
#include "sqlite/volume_file.h"

// The two-phase commit of one database's part of a JointCommit that another instance, the
// coordinator, decides. The pages first go to a record in the database's instance. The
// coordinator's atomic write then sets a decision volume, and only after that are the pages
// applied. If the writer ends in between, the next connection to exclude it reads the decision.
// docs/formats.md describes both volumes.

namespace pagepool::sqlite {

class PreparedWrite {
 public:
  enum class Target : std::uint8_t { kDatabase, kWal };

  // The decision is not set, but the coordinator's next start can still set it.
  struct UndecidedError : SqliteError {
    using SqliteError::SqliteError;
  };

  PreparedWrite(ThreadHandle handle, std::uint32_t database_id, Target target);

  [[nodiscard]] const std::string& get_socket_path() const { return handle_.get_socket_path(); }
  [[nodiscard]] Target get_target() const { return target_; }

  // Stores the record, and returns the page whose write to `coordinator` commits `batch`.
  [[nodiscard]] PageImage store_record(const ThreadHandle& coordinator, PageBatch batch);
  void apply_pages(PageBatch& batch);
  // Call it once the pages are applied, or if the decision will never be written.
  void delete_volumes() noexcept;

  // Applies or discards the record of an earlier writer, whose requests the caller has fenced and
  // whose lock it excludes. Returns true if this call has changed pages.
  bool recover_record();

 private:
  struct Decision {
    ThreadHandle coordinator;
    std::string volume_name;
  };

  [[nodiscard]] bool has_committed_decision();
  [[nodiscard]] bool has_original_coordinator(CreationTime creation_time);

  ThreadHandle handle_;
  std::uint32_t database_id_;
  Target target_;
  std::string record_name_;
  std::optional<Decision> decision_;
};

}  // namespace pagepool::sqlite
