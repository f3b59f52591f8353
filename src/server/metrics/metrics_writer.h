#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace pagepool {

// Builds the Prometheus text format.
class MetricsWriter {
 public:
  void begin_metric(std::string_view name, std::string_view help, std::string_view type = "") {
    if (type.empty()) type = name.ends_with("_total") ? "counter" : "gauge";
    name_ = fmt::format("pagepool_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  }

  // `suffix` follows the metric's name and includes the labels.
  template <typename Number>
  void add_sample(std::string_view suffix, Number value) {
    text_ += fmt::format("{}{} {}\n", name_, suffix, value);
  }

  [[nodiscard]] std::string take_text() { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

}  // namespace pagepool
