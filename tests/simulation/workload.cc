#include "simulation/workload.h"

#include "pool/volume_table.h"

namespace pagepool::simulation {
namespace {

constexpr std::uint32_t kHotPageCount = 4;

}  // namespace

std::vector<PageOperation> Workload::draw_pages(std::size_t max_count) const {
  Scheduler& scheduler = get_scheduler();
  std::vector<PageOperation> pages(1 + scheduler.draw_integer(max_count));
  for (PageOperation& page : pages) {
    const std::uint32_t page_count = scheduler.draw_boolean(0.4) ? kHotPageCount : kTotalPageCount;
    page = history.start_operation(scheduler.draw_integer(page_count));
  }
  return pages;
}

std::vector<PageOperation> Workload::draw_consecutive_pages(std::size_t max_count) const {
  std::vector<PageOperation> pages = draw_pages(max_count);
  PageIndex index = pages.front().page_index;
  const PageIndex volume_end = index < kMainPageCount ? kMainPageCount : kTotalPageCount;
  pages.resize(std::min<std::size_t>(pages.size(), volume_end - index));
  for (PageOperation& page : pages) page = history.start_operation(index++);
  return pages;
}

Duration Workload::draw_think_time() const {
  return get_scheduler().draw_boolean(0.5) ? get_scheduler().draw_duration(1us, max_think_time)
                                           : 0s;
}

std::uint32_t Workload::refresh_volumes() {
  select_instance();
  const ScopedAtomicSection section;
  const std::vector<VolumeInfo> volumes = VolumeTable(shared).list_volumes();
  SIMULATION_REQUIRE(volumes.size() <= 2, "a volume was created twice");
  SIMULATION_REQUIRE(volumes.size() == 2 || (volumes.size() == 1 && retained_page_count == 0U),
                     "P1: a volume is lost");
  scratch_checker.check_state(volumes.size() == 1
                                  ? VolumeChecker::State()
                                  : VolumeChecker::State(volumes[1].name, volumes[1].page_count));
  main_volume_id = volumes[0].id;
  history.set_renaming(kMainPageCount, false);
  if (volumes.size() == 1) return 0;
  scratch_volume_id = volumes[1].id;
  scratch_name = volumes[1].name;
  return volumes[1].page_count;
}

}  // namespace pagepool::simulation
