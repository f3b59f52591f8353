// One handle writes random pages, one per call, and flushes once at the end. Prints the writes per
// second, and checks each page's last write.

#include <CLI/CLI.hpp>
#include <chrono>
#include <iostream>
#include <pagepool/pagepool.hpp>
#include <random>

int main(int argument_count, char** arguments) try {
  using Clock = std::chrono::steady_clock;
  std::string mode;
  std::string socket_path;
  std::uint64_t page_count = 1 << 16;
  std::uint32_t duration_seconds = 10;
  CLI::App app("Writes single pages through one handle, and prints the writes per second");
  app.option_defaults()->always_capture_default();
  app.add_option("mode", mode)->required()->check(CLI::IsMember({"deferred", "durable"}));
  app.add_option("socket", socket_path)->required();
  app.add_option("--pages", page_count)->check(CLI::PositiveNumber);
  app.add_option("--seconds", duration_seconds);
  CLI11_PARSE(app, argument_count, arguments);

  const pagepool::Handle handle(socket_path);
  std::uint32_t volume_id = 0;
  pagepool::throw_on_error(pagepool_create_volume(handle.get(), "writer", page_count, &volume_id));
  if (mode == "deferred") handle.set_commit_mode(PAGEPOOL_COMMIT_DEFERRED);
  std::mt19937_64 random(std::random_device{}());
  std::vector<std::uint64_t> page(handle.get_info().page_size_bytes / sizeof(std::uint64_t));
  std::ranges::generate(page, std::ref(random));
  std::vector<std::uint64_t> last_sequences(page_count);
  std::uint64_t write_count = 0;
  const Clock::time_point start_time = Clock::now();
  while (Clock::now() - start_time < std::chrono::seconds(duration_seconds)) {
    const std::uint64_t page_number = random() % page_count;
    page.front() = last_sequences[page_number] = ++write_count;
    handle.write_page(volume_id, page_number, page.data());
  }
  handle.flush_writes();
  const std::chrono::duration<double> elapsed = Clock::now() - start_time;

  for (std::uint64_t page_number = 0; page_number < page_count; ++page_number) {
    handle.read_page(volume_id, page_number, page.data());
    if (page.front() != last_sequences[page_number])
      throw std::runtime_error("page " + std::to_string(page_number) + " lacks its last write");
  }
  std::cout << static_cast<double>(write_count) / elapsed.count() << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
