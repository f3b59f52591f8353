#include <pagepool/pagepool.h>

#include <vector>

#include "library/api_call.h"

namespace pagepool::library {
namespace {

static_assert(PAGEPOOL_MAX_BATCH_PAGE_COUNT == kMaxWritePageCount);
static_assert(PAGEPOOL_MAX_PIN_COUNT == kMaxPinCount);

Status validate_batch(const pagepool_page* pages, std::size_t page_count) {
  if (page_count == 0 || page_count > PAGEPOOL_MAX_BATCH_PAGE_COUNT) {
    return make_error(ErrorCode::kInvalidArgument, "page_count={} is not in the range 1 to {}",
                      page_count, PAGEPOOL_MAX_BATCH_PAGE_COUNT);
  }
  PAGEPOOL_REQUIRE_POINTER(pages);
  for (std::size_t index = 0; index < page_count; ++index) {
    if (pages[index].buffer == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "the buffer for page_number={} is NULL",
                        pages[index].page_number);
    }
  }
  return {};
}

Status validate_range(const Session& session, VolumeId volume_id, std::uint64_t first_page_number,
                      std::size_t page_count) {
  // The sum saturates.
  const std::uint64_t last_page_number =
      first_page_number + std::min(std::max<std::uint64_t>(page_count, 1) - 1, ~first_page_number);
  const ErrorCode code =
      check_page_key(session.get_shared_state(), make_page_key(volume_id, last_page_number));
  if (code != ErrorCode::kOk) return make_read_error(volume_id, last_page_number, {code});
  return {};
}

[[gnu::noinline]] int run_batch(pagepool_handle* handle, pagepool_operation operation,
                                pagepool_page* pages, std::size_t page_count) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    PAGEPOOL_TRY(validate_batch(pages, page_count));
    return attachment.run_request(operation, {pages, page_count});
  });
}

[[gnu::noinline]] int wait_for_pin(pagepool_handle* handle, VolumeId volume_id,
                                   std::uint64_t page_number, const void** page,
                                   std::uint64_t* version) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    PAGEPOOL_REQUIRE_POINTER(page);
    *page = nullptr;
    PAGEPOOL_REQUIRE_POINTER(version);
    PAGEPOOL_ASSIGN(*page, attachment.pin_page(volume_id, page_number, *version));
    return {};
  });
}

// The hit path uses this session directly. Anything but success is repeated on the general path.
Session* get_owned_session(const pagepool_handle* handle) {
  return handle == nullptr ? nullptr : handle->get_owned_session();
}

[[gnu::always_inline]] inline int run_pin(pagepool_handle* handle, VolumeId volume_id,
                                          std::uint64_t page_number, const void** page,
                                          std::uint64_t* version) {
  return catch_exceptions([=]() -> int {
    Session* const session = get_owned_session(handle);
    if (session != nullptr && page != nullptr && version != nullptr) {
      const std::byte* bytes = nullptr;
      const ReadResult result = session->try_pin_hit(make_page_key(volume_id, page_number), bytes);
      if (result.code == ErrorCode::kOk) [[likely]] {
        *page = bytes;
        *version = result.version;
        return PAGEPOOL_OK;
      }
    }
    return wait_for_pin(handle, volume_id, page_number, page, version);
  });
}

}  // namespace
}  // namespace pagepool::library

using namespace pagepool;
using namespace pagepool::library;

int api::read_page(pagepool_handle* handle, uint32_t volume_id, uint64_t page_number,
                   void* buffer) {
  return catch_exceptions([=]() -> int {
    Session* const session = get_owned_session(handle);
    if (session != nullptr && buffer != nullptr &&
        session->try_read_hit(make_page_key(volume_id, page_number),
                              static_cast<std::byte*>(buffer))) [[likely]] {
      return PAGEPOOL_OK;
    }
    pagepool_page page{volume_id, page_number, buffer};
    return run_batch(handle, PAGEPOOL_READ, &page, 1);
  });
}

int api::pin_page_with_version(pagepool_handle* handle, uint32_t volume_id, uint64_t page_number,
                               const void** page, uint64_t* version) {
  return run_pin(handle, volume_id, page_number, page, version);
}

int api::pin_page(pagepool_handle* handle, uint32_t volume_id, uint64_t page_number,
                  const void** page) {
  uint64_t version = 0;
  return run_pin(handle, volume_id, page_number, page, &version);
}

int api::unpin_page(pagepool_handle* handle, const void* page) {
  const auto* bytes = static_cast<const std::byte*>(page);
  Session* const session = get_owned_session(handle);
  if (session != nullptr && session->unpin_page(bytes)) return PAGEPOOL_OK;
  return call_attachment(handle,
                         [=](Attachment& attachment) { return attachment.unpin_page(bytes); });
}

int api::write_page(pagepool_handle* handle, uint32_t volume_id, uint64_t page_number,
                    const void* buffer) {
  pagepool_page page{volume_id, page_number, const_cast<void*>(buffer)};
  return run_batch(handle, PAGEPOOL_WRITE, &page, 1);
}

int api::read_pages(pagepool_handle* handle, pagepool_page* pages, size_t page_count) {
  return run_batch(handle, PAGEPOOL_READ, pages, page_count);
}

int api::write_pages(pagepool_handle* handle, pagepool_page* pages, size_t page_count) {
  return run_batch(handle, PAGEPOOL_WRITE, pages, page_count);
}

int api::write_pages_if_unchanged(pagepool_handle* handle, pagepool_page* pages,
                                  size_t page_count) {
  return run_batch(handle, PAGEPOOL_WRITE_IF_UNCHANGED, pages, page_count);
}

int api::scan_pages(pagepool_handle* handle, uint32_t volume_id, uint64_t first_page_number,
                    size_t page_count, void* buffer) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    PAGEPOOL_REQUIRE_POINTER(buffer);
    std::size_t page_size_bytes = 0;
    PAGEPOOL_TRY(query_serving_session(attachment, [&](const Session& session) {
      page_size_bytes = session.get_shared_state().get_config().page_size_bytes;
      return validate_range(session, volume_id, first_page_number, page_count);
    }));
    std::vector<pagepool_page> pages;
    for (std::size_t index = 0; index < page_count; pages.clear()) {
      for (; index < page_count && pages.size() < PAGEPOOL_MAX_BATCH_PAGE_COUNT; ++index) {
        pages.push_back({volume_id, first_page_number + index,
                         static_cast<std::byte*>(buffer) + index * page_size_bytes});
      }
      PAGEPOOL_TRY(attachment.run_request(PAGEPOOL_SCAN, pages));
    }
    return {};
  });
}

int api::prefetch_pages(pagepool_handle* handle, uint32_t volume_id, uint64_t first_page_number,
                        size_t page_count) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    PAGEPOOL_TRY(query_serving_session(attachment, [&](const Session& session) {
      return validate_range(session, volume_id, first_page_number, page_count);
    }));
    return attachment.prefetch_pages(make_page_key(volume_id, first_page_number), page_count);
  });
}

int api::submit_request(pagepool_handle* handle, int operation, pagepool_page* pages,
                        size_t page_count, uint64_t tag) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    if (operation < PAGEPOOL_READ || operation > PAGEPOOL_SCAN) {
      return make_error(ErrorCode::kInvalidArgument, "operation={} is unknown", operation);
    }
    PAGEPOOL_TRY(validate_batch(pages, page_count));
    return attachment.submit_request(
        {static_cast<pagepool_operation>(operation), {pages, page_count}, tag});
  });
}

int api::poll_completions(pagepool_handle* handle, pagepool_completion* completions,
                          size_t capacity, int64_t timeout_us) {
  constexpr std::chrono::microseconds kMaxTimeout = std::chrono::years(100);
  const std::chrono::microseconds timeout(timeout_us);
  std::size_t completion_count = 0;
  const int error_code = call_attachment(handle, [&](Attachment& attachment) -> Status {
    PAGEPOOL_REQUIRE_POINTER(completions);
    if (capacity == 0) return make_error(ErrorCode::kInvalidArgument, "capacity is 0");
    const TimePoint deadline =
        get_time() + (timeout_us < 0 ? kMaxTimeout : std::min(timeout, kMaxTimeout));
    attachment.wait_for_completion(deadline);
    while (completion_count < capacity) {
      const std::optional<Request> request = attachment.take_completion();
      if (!request) break;
      completions[completion_count++] = {request->tag, report_status(*request->result)};
    }
    if (completion_count != 0 || !attachment.has_requests()) return {};
    if (handle->get_target().server_implementation != nullptr)
      return Failure(Error{ErrorCode::kUnsupportedVersion});
    const CallLimit& limit = attachment.get_call_limit();
    if (limit.get_deadline() < deadline) return limit.make_failure();
    return {};
  });
  return completion_count != 0 ? static_cast<int>(completion_count) : error_code;
}

int api::get_poll_descriptor(pagepool_handle* handle, int* descriptor) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    PAGEPOOL_REQUIRE_POINTER(descriptor);
    PAGEPOOL_ASSIGN(*descriptor, attachment.get_poll_descriptor());
    return {};
  });
}
