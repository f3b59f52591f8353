#include "bench/write_record.h"

#include "base/check.h"

namespace pagepool::bench {

Result<WriteRecord> WriteRecord::create(std::uint32_t page_count, LogicalTime initial_time) {
  PAGEPOOL_ASSIGN(TimeArray clock, TimeArray::create(1));
  PAGEPOOL_ASSIGN(TimeArray end_times, TimeArray::create(std::size_t{UINT32_MAX} + 1));
  PAGEPOOL_ASSIGN(ObservationArray observations, ObservationArray::create(page_count));
  clock[0] = initial_time;
  return WriteRecord(std::move(clock), std::move(end_times), std::move(observations));
}

WriteRecord::WriteRecord(TimeArray clock, TimeArray end_times, ObservationArray observations)
    : clock_(std::move(clock)),
      end_times_(std::move(end_times)),
      observations_(std::move(observations)) {}

WriteId WriteRecord::begin_write() {
  const WriteId write_id = ++clock_[0];
  PAGEPOOL_CHECK(write_id != 0, "a run is limited to {} writes", UINT32_MAX);
  return write_id;
}

void WriteRecord::complete_write(PageLabel label) {
  add_observation(label.page_number, {.start_time = label.write_id, .write_id = label.write_id});
}

ReadTicket WriteRecord::begin_read(std::uint32_t page_number) const {
  return {get_logical_time(), observations_[page_number].load()};
}

bool WriteRecord::complete_read(const ReadTicket& ticket, PageLabel label) {
  if (label.write_id != ticket.previous.write_id) {
    if (label.write_id == 0) return false;
    const LogicalTime end_time = end_times_[label.write_id].load();
    if (end_time != 0 && end_time < ticket.previous.start_time) return false;
  }
  add_observation(label.page_number, {ticket.start_time, label.write_id});
  return true;
}

void WriteRecord::add_observation(std::uint32_t page_number, Observation observation) {
  std::atomic<Observation>& latest = observations_[page_number];
  Observation current = latest.load();
  if (observation.write_id != current.write_id) {
    LogicalTime unset_time = 0;
    end_times_[observation.write_id].compare_exchange_strong(unset_time, get_logical_time());
  }
  // On equal times the newer write wins, or a concurrent read would hide its acknowledgement.
  while (std::pair(observation.start_time, observation.write_id) >
             std::pair(current.start_time, current.write_id) &&
         !latest.compare_exchange_weak(current, observation)) {
  }
}

std::array<std::span<std::byte>, 2> WriteRecord::get_storage() const {
  const std::size_t write_count = std::size_t{get_logical_time()} + 1;
  return {std::as_writable_bytes(observations_.get_elements()),
          std::as_writable_bytes(end_times_.get_elements().first(write_count))};
}

}  // namespace pagepool::bench
