#include "supervisor/file_monitor/truncation_detector.h"

#include <sys/mman.h>

#include <cerrno>

#include "base/units.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kTruncationMarker = 0x9d3c71e5b2a8f046;

}  // namespace

Result<TruncationDetector> TruncationDetector::create(const PinnedPath& file,
                                                      std::uint64_t file_size_bytes) {
  PAGEPOOL_ASSIGN(const File readable, File::open_path(file.get_path(), O_RDONLY));
  const auto size_bytes = static_cast<std::size_t>(::getpagesize());
  const auto offset_bytes = static_cast<off_t>(round_down(file_size_bytes - 1, size_bytes));
  void* address = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE,
                         readable.get_descriptor(), offset_bytes);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map '{}'", file.get_path());
  TruncationDetector detector;
  detector.marker_ = {static_cast<volatile std::uint64_t*>(address),
                      [=](volatile std::uint64_t*) { ::munmap(address, size_bytes); }};
  if (::madvise(address, size_bytes, MADV_RANDOM) != 0 ||
      ::madvise(address, size_bytes, MADV_POPULATE_WRITE) != 0) {
    return make_system_error(errno, "cannot read the last page of '{}'", file.get_path());
  }
  *detector.marker_ = kTruncationMarker;
  // A cached page would make each direct write search the page cache.
  ::posix_fadvise(readable.get_descriptor(), offset_bytes, 0, POSIX_FADV_DONTNEED);
  return detector;
}

bool TruncationDetector::was_truncated() const { return marker_ && *marker_ != kTruncationMarker; }

}  // namespace pagepool
