#pragma once

#include "base/page_key.h"
#include "recovery/instance_directory.h"

// Releases before 0.4.0 gave the pages of every adopted volume kAdoptedLsn. After a rename, a
// conditional write could then match the page of another volume.
namespace pagepool {

// Returns what a start uses instead of kAdoptedLsn. No other page has had such a version.
[[nodiscard]] constexpr Lsn get_adopted_version(VolumeId volume_id) {
  return kDamagedLsn + 1 + get_volume_index(volume_id) % (kFirstLsn - kDamagedLsn - 1);
}

// If two adopted volumes would share such a version, checkpoints the instance and stores an unused
// LSN in all but one of them. It reads the checksum files only while the log has no header tag, and
// leaves a member of a group unchanged, whose versions must equal those of the others.
Status separate_adopted_versions(StoppedInstance& instance);

}  // namespace pagepool
