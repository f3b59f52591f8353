#include "store/store_checkpointer.h"

#include <algorithm>

#include "checkpoint/witness_writer.h"
#include "platform/delegated_engine.h"
#include "storage/map/map_reader.h"
#include "store/store_jobs.h"
#include "store/store_volume_space.h"
#include "volumes/volume_manager.h"
#include "warm_up/hot_page_loader.h"
#include "warm_up/hot_page_saver.h"

namespace pagepool {
namespace {

class StoreCheckpointer final : public Service {
 public:
  StoreCheckpointer(Participant& participant, Waker& waker, const DataPaths& paths,
                    const PageFiles& files, std::unique_ptr<IoEngine> engine)
      : participant_(participant),
        shared_(participant.get_shared_state()),
        waker_(waker),
        paths_(paths),
        failures_(*shared_.header),
        io_(SegmentFiles(paths, shared_.get_config().geometry), std::move(engine),
            shared_.header->store.space),
        volume_space_(shared_, waker,
                      [this](const StoreContents& contents) {
                        return jobs_ ? jobs_->poll_capacity(contents) : std::nullopt;
                      }),
        volume_manager_(shared_, waker, volume_space_),
        witness_writer_(shared_, paths),
        hot_page_loader_(participant, files, paths.get_hot_pages_path()),
        hot_page_saver_(shared_, paths.get_hot_pages_path()) {}

  Duration run_step() override {
    witness_writer_.run_step();
    if (hot_page_loader_.is_finished()) hot_page_saver_.run_step();
    io_.process_completions();
    if (!jobs_) open_store();
    Duration timeout = std::min(volume_manager_.run_step(), hot_page_loader_.run_step());
    if (jobs_) timeout = std::min(timeout, jobs_->run_step());
    io_.submit_transfers();
    return io_.has_open_failures() ? Duration::zero() : std::min(timeout, kMaxServiceSleep);
  }

  void append_io_descriptors(std::vector<int>& descriptors) const override {
    descriptors.push_back(io_.get_descriptor());
    descriptors.push_back(hot_page_loader_.get_io_descriptor());
  }

 private:
  // All that the recorded root names is verified, even if the root itself is not stored yet.
  void open_store() {
    if (const std::optional<Status> result = open_task_.take_result()) {
      failures_.record_outcome(StoreJob::kOpening, *result);
      if (*result) {
        jobs_.emplace(participant_, waker_, paths_, io_, failures_, std::move(**opened_map_),
                      volume_space_.get_contents());
        return;
      }
    }
    if (open_task_.is_pending() ||
        failures_.get_retry_delay(StoreJob::kOpening) != Duration::zero())
      return;
    open_task_.start(
        [paths = paths_, geometry = io_.get_geometry(),
         root = shared_.header->store.recorded_root.load(), map = opened_map_]() -> Status {
          PAGEPOOL_ASSIGN(*map, read_stored_map(paths, geometry, root));
          return read_segment_table(paths, **map);
        },
        [&waker = waker_] { waker.wake_service(ServiceId::kCheckpointer); });
  }

  Participant& participant_;
  const SharedState& shared_;
  Waker& waker_;
  const DataPaths& paths_;
  JobFailures failures_;
  SegmentIo io_;
  BackgroundTask open_task_;
  std::shared_ptr<std::optional<StoredMap>> opened_map_ =
      std::make_shared<std::optional<StoredMap>>();
  std::optional<StoreJobs> jobs_;
  StoreVolumeSpace volume_space_;
  VolumeManager volume_manager_;
  WitnessWriter witness_writer_;
  HotPageLoader hot_page_loader_;
  HotPageSaver hot_page_saver_;
};

}  // namespace

Result<std::unique_ptr<Service>> create_store_checkpointer(Participant& participant, Waker& waker,
                                                           const DataPaths& paths,
                                                           const PageFiles& files) {
  constexpr std::uint32_t kQueueDepth = 128;
  const IoBackend backend = participant.get_shared_state().get_config().io_backend;
  PAGEPOOL_ASSIGN(auto engine, create_io_engine(backend, kQueueDepth));
  return std::make_unique<StoreCheckpointer>(participant, waker, paths, files,
                                             delegate_to_thread(std::move(engine)));
}

}  // namespace pagepool
