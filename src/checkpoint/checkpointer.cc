#include "checkpoint/checkpointer.h"

#include <algorithm>

#include "checkpoint/checkpoint_scheduler.h"
#include "checkpoint/volume_file_space.h"
#include "checkpoint/witness_writer.h"
#include "platform/delegated_engine.h"
#include "volumes/volume_manager.h"
#include "warm_up/hot_page_loader.h"
#include "warm_up/hot_page_saver.h"

namespace pagepool {
namespace {

class Checkpointer final : public Service {
 public:
  Checkpointer(Participant& participant, Waker& waker, const DataPaths& paths,
               const PageFiles& files, std::unique_ptr<IoEngine> engine)
      : shared_(participant.get_shared_state()),
        queue_(std::move(engine)),
        copier_(participant, paths, files, queue_, buffers_,
                [&waker] { waker.wake_service(ServiceId::kCheckpointer); }),
        writer_(shared_, paths, queue_, buffers_),
        catalog_writer_(shared_, waker, paths, writer_),
        scheduler_(shared_, waker, paths, copier_, writer_, catalog_writer_, queue_, buffers_),
        volume_space_(shared_, waker, paths, writer_, catalog_writer_,
                      scheduler_.get_spare_space()),
        volume_manager_(shared_, waker, volume_space_),
        witness_writer_(shared_, paths),
        hot_page_loader_(participant, files, paths.get_hot_pages_path()),
        hot_page_saver_(shared_, paths.get_hot_pages_path()) {}

  Duration run_step() override {
    witness_writer_.run_step();
    if (hot_page_loader_.is_finished()) hot_page_saver_.run_step();
    queue_.process_completions();
    copier_.process_completions();
    VolumeId excluded_volume_id =
        catalog_writer_.find_awaited_volume().value_or(volume_space_.get_excluded_volume());
    if (excluded_volume_id == 0)
      excluded_volume_id = shared_.header->stream.excluded_volume_id.load();
    const Duration timeout = std::min({scheduler_.run_step(excluded_volume_id),
                                       copier_.submit_reads(), volume_manager_.run_step(),
                                       catalog_writer_.run_step(), hot_page_loader_.run_step()});
    queue_.submit_transfers();
    return timeout;
  }

  void append_io_descriptors(std::vector<int>& descriptors) const override {
    descriptors.push_back(queue_.get_descriptor());
    descriptors.push_back(copier_.get_io_descriptor());
    descriptors.push_back(hot_page_loader_.get_io_descriptor());
  }

 private:
  const SharedState& shared_;
  BufferPool buffers_;
  IoQueue queue_;  // After `buffers_`, so that it is destroyed before them.
  PageCopier copier_;
  VolumeFileWriter writer_;
  CatalogWriter catalog_writer_;
  CheckpointScheduler scheduler_;
  VolumeFileSpace volume_space_;
  VolumeManager volume_manager_;
  WitnessWriter witness_writer_;
  HotPageLoader hot_page_loader_;
  HotPageSaver hot_page_saver_;
};

}  // namespace

Result<std::unique_ptr<Service>> create_checkpointer(Participant& participant, Waker& waker,
                                                     const DataPaths& paths,
                                                     const PageFiles& files) {
  const IoBackend backend = participant.get_shared_state().get_config().io_backend;
  PAGEPOOL_ASSIGN(auto engine, create_io_engine(backend, 2 * kMaxVolumeWriteDepth));
  return std::make_unique<Checkpointer>(participant, waker, paths, files,
                                        delegate_to_thread(std::move(engine)));
}

}  // namespace pagepool
