#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"
#include "pool/free_frames.h"
#include "protocol/encoder.h"
#include "registry/barrier.h"
#include "registry/pool_chunks.h"
#include "registry/slots.h"
#include "server/worker/client_connection.h"

namespace pagepool {

// One connection on a small pool, without disk. The test is the client and the wal_writer.
class ConnectionFixture : public testing::Test {
 protected:
  static constexpr std::uint32_t kPageSizeBytes = 4096;
  static constexpr std::uint32_t kPageCount = 100'000;
  static constexpr VolumeId kVolumeId = 1U << kVolumeIndexBitCount;
  static constexpr InstanceConfig kConfig = {.page_size_bytes = kPageSizeBytes,
                                             .log_block_count = 1024,
                                             .max_extent_count = 1,
                                             .extent_size_bytes = 16 * kMiB,
                                             .slot_capacity = 4,
                                             .channel_capacity = 2,
                                             .page_table_node_capacity = 256,
                                             .hint_capacity = 1024};

  // Sparse memory that a child of fork() shares.
  class Mapping {
   public:
    explicit Mapping(std::size_t size_bytes)
        : range(static_cast<std::byte*>(::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                                               MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)),
                size_bytes) {
      PAGEPOOL_CHECK(range.data() != MAP_FAILED, "mmap(size_bytes={}) failed", size_bytes);
    }
    Mapping(const Mapping&) = delete;
    ~Mapping() { ::munmap(range.data(), range.size()); }

    std::span<std::byte> range;
  };

  // The private state of a worker process.
  struct WorkerState {
    WorkerState(ConnectionFixture& fixture, SlotIndex slot_index)
        : mapping(fixture.shared, fixture.pool_memory.range),
          participant(fixture.shared, mapping, slot_index),
          reader(participant, files),
          writer(participant, fixture.waker),
          environment{fixture.shared, fixture.table, fixture.waker,
                      reader,         writer,        {.full = "secret", .control = "monitor"}} {}
    ~WorkerState() { participant.leave(); }

    PageFiles files;
    PoolMapping mapping;
    Participant participant;
    PageReader reader;
    PageWriter writer;
    CommandEnvironment environment;
  };

  ConnectionFixture() {
    shared.header->barrier.committed.store({.generation = 1, .extent_count = 1});
    EXPECT_TRUE(hold_chunks(shared, pool_memory.range, /*chunk_count=*/1));
    publish_barrier(shared, BarrierKind::kNone, 1);
    shared.header->mapping.publish_bounds(1, 1);
    set_allocation_limit(shared, kConfig.get_frame_count(1));
    shared.header->used_channel_count.store(kConfig.channel_capacity);
    VolumeTable(shared).publish_volume({kVolumeId, kPageCount, "main"});
    std::array<int, 2> sockets{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    client_socket.reset(sockets[0]);
    server_socket.reset(sockets[1]);
    table.initialize_connection(0, channel, {AccessLevel::kFull});
  }

  static std::string make_page(std::uint64_t number) {
    return fmt::format("{:.<{}}", number, kPageSizeBytes);
  }
  static std::string make_request(std::initializer_list<std::string_view> arguments) {
    std::string request;
    append_request(request, arguments);
    return request;
  }
  static std::string make_bulk_string(std::string_view text) {
    std::string reply;
    append_bulk_string(reply, text);
    return reply;
  }

  SlotIndex reserve_worker_slot() {
    return reserve_slot(shared, Role::kWorker, ::getpid(), -1).value_or(UINT32_MAX);
  }

  // Discards the connection's private state, as a change of worker does.
  void take_over_connection() {
    if (!worker) worker = std::make_unique<WorkerState>(*this, reserve_worker_slot());
    connection = std::make_unique<ClientConnection>(
        worker->environment, worker->participant.get_slot_index(), 0, server_socket.get());
  }

  // Runs batches until the connection needs an event.
  void run_connection() {
    if (!connection) take_over_connection();
    connection->get_stream().set_readable(/*has_hangup=*/false);
    connection->get_stream().set_writable();
    do {
      const ScopedStep step(worker->participant);
      connection->run_batch();
    } while (!connection->is_closed() && connection->is_runnable());
  }

  // Removes from `bytes` what the socket accepts.
  void send_available(std::string_view& bytes) const {
    const ssize_t size_bytes =
        ::send(client_socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    bytes.remove_prefix(std::max<ssize_t>(size_bytes, 0));
  }

  [[nodiscard]] std::string receive_available() const {
    std::array<char, 256 * kKiB> buffer;
    const ssize_t size_bytes = ::recv(client_socket.get(), buffer.data(), buffer.size(), 0);
    return {buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size_bytes, 0))};
  }

  // Returns all replies that need no wal_writer.
  std::string exchange_bytes(std::string_view requests = {}) {
    for (std::string replies;;) {
      send_available(requests);
      run_connection();
      const std::string bytes = receive_available();
      if (bytes.empty() && requests.empty()) return replies;
      replies += bytes;
    }
  }

  // Publishes the submitted writes, and appends their tags to `write_tags`.
  void complete_writes() {
    while (channel.completed_count.load() < channel.submitted_count.load()) {
      WriteRequest& write = channel.get_write(channel.completed_count.load());
      write.result = {.lsn = kFirstLsn + write_tags.size()};
      for (std::uint32_t index = 0; index < write.page_count; ++index) {
        const StagedPage& page = channel.get_page(write, index);
        FrameDescriptor& descriptor = shared.descriptors[page.frame.index];
        descriptor.lsn.store(write.result.lsn);
        PageTable(shared).create_record(page.key).entry->store(
            PageEntry::make_resident(page.frame));
        descriptor.status.store({FrameState::kResident, 0, page.frame.version});
      }
      write_tags.push_back(write.tag);
      channel.completed_count.fetch_add(1);
    }
    shared.header->log.unpublished_page_count.store(0);
    shared.header->log.unpublished_bulk_page_count.store(0);
  }

  Mapping control_memory{SharedState::compute_size(kConfig)};
  Mapping pool_memory{kConfig.extent_size_bytes};
  Mapping connection_memory{ConnectionTable::compute_size(kConfig)};
  SharedState shared = SharedState::initialize(control_memory.range, kConfig);
  ConnectionTable table = ConnectionTable::open(connection_memory.range, kConfig);
  Channel& channel = shared.channels[0];
  ConnectionRecord& record = table.records[0];
  Waker waker{shared, {-1, -1, -1}};
  FileDescriptor client_socket;
  FileDescriptor server_socket;
  std::unique_ptr<WorkerState> worker;
  std::unique_ptr<ClientConnection> connection;
  std::vector<std::uint64_t> write_tags;
};

}  // namespace pagepool
