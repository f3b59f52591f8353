#include <pagepool/pagepool.hpp>

#include "engine.h"

namespace tpcb {
namespace {

bool check_outcome(int result) {
  if (result == PAGEPOOL_OUTCOME_UNKNOWN || result == PAGEPOOL_UNAVAILABLE) return false;
  return pagepool::throw_on_error(result) == PAGEPOOL_OK;
}

class PoolStorage final : public Storage {
 public:
  PoolStorage(const std::string& socket_path, std::uint64_t page_count, bool defers_commits)
      : handle_(socket_path, PAGEPOOL_DEFAULT_RESTART_TIMEOUT_MS) {
    int result = pagepool_create_volume(handle_.get(), "tpcb", page_count, &volume_id_);
    if (result == PAGEPOOL_ALREADY_EXISTS)
      result = pagepool_open_volume(handle_.get(), "tpcb", &volume_id_);
    pagepool::throw_on_error(result);
    if (defers_commits) handle_.set_commit_mode(PAGEPOOL_COMMIT_DEFERRED);
  }

  void read_page(std::uint64_t page_number, Page& page) override {
    handle_.read_page(volume_id_, page_number, &page);
  }

  void prepare_page(const Transaction& transaction, int table) override {
    read_page(transaction.get_page_number(table), buffers_[table]);
  }

  bool update_pages(const Transaction& transaction) override {
    std::array<pagepool_page, kTableCount> pages{};
    for (int table = 0; table < kTableCount; ++table) {
      transaction.apply_change(table, buffers_[table]);
      pages[table] = {volume_id_, transaction.get_page_number(table), &buffers_[table]};
    }
    return check_outcome(pagepool_write_pages(handle_.get(), pages.data(), pages.size()));
  }

  bool commit_transaction() override { return check_outcome(pagepool_flush_writes(handle_.get())); }

  void wait_for_dead_backend() override {
    pagepool::throw_on_error(pagepool_wait_for_writes(handle_.get()));
  }

 private:
  pagepool::Handle handle_;
  std::uint32_t volume_id_ = 0;
  std::array<Page, kTableCount> buffers_{};
};

}  // namespace

std::unique_ptr<Storage> create_pool_storage(const std::string& socket_path,
                                             std::uint64_t page_count, bool defers_commits) {
  return std::make_unique<PoolStorage>(socket_path, page_count, defers_commits);
}

}  // namespace tpcb
