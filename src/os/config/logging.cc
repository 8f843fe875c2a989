#include "os/config/logging.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "os/config/stderr_queue.h"

namespace haul::config {
namespace {

class LineFormatter final : public spdlog::formatter {
 public:
  explicit LineFormatter(LogFormat format) : format_(format) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const std::string time = fmt::format(
        "{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(record.time),
        std::chrono::floor<std::chrono::milliseconds>(record.time.time_since_epoch()).count() %
            1000);
    const std::string level = fmt::to_string(spdlog::level::to_string_view(record.level));
    const std::string_view message(record.payload.data(), record.payload.size());
    if (format_ == LogFormat::kText) {
      fmt::format_to(std::back_inserter(output), "{} {} {}\n", time, level,
                     escape_unprintable(message));
      return;
    }
    const nlohmann::ordered_json object{{"time", time}, {"level", level}, {"message", message}};
    fmt::format_to(std::back_inserter(output), "{}\n", dump_json(object));
  }

  [[nodiscard]] std::unique_ptr<formatter> clone() const override {
    return std::make_unique<LineFormatter>(format_);
  }

 private:
  LogFormat format_;
};

class QueuedStderrSink final : public spdlog::sinks::base_sink<std::mutex> {
 private:
  void sink_it_(const spdlog::details::log_msg& record) override {
    if (discarded_count_ > 0) {
      const std::string text = fmt::format(
          "{} log messages were discarded because stderr was not read", discarded_count_);
      if (write_record({record.logger_name, spdlog::level::warn, text})) discarded_count_ = 0;
    }
    if (!write_record(record)) ++discarded_count_;
  }

  void flush_() override { flush_stderr(); }

  bool write_record(const spdlog::details::log_msg& record) {
    spdlog::memory_buf_t line;
    formatter_->format(record, line);
    return write_stderr(fmt::to_string(line));
  }

  std::uint64_t discarded_count_ = 0;
};

}  // namespace

void read_log_config(Table root, LogConfig& config) {
  Table table = root.get_table("log");
  table.read_choice("level", config.level,
                    {{"debug", LogLevel::kDebug},
                     {"info", LogLevel::kInfo},
                     {"warning", LogLevel::kWarning},
                     {"error", LogLevel::kError}});
  table.read_choice("format", config.format,
                    {{"text", LogFormat::kText}, {"json", LogFormat::kJson}});
}

void apply_log_config(const LogConfig& config) {
  static const auto kLogger = [] {
    auto logger = std::make_shared<spdlog::logger>("haul", std::make_shared<QueuedStderrSink>());
    spdlog::set_default_logger(logger);
    return logger;
  }();
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err};
  kLogger->set_formatter(std::make_unique<LineFormatter>(config.format));
  kLogger->set_level(kLevels.at(static_cast<std::size_t>(config.level)));
}

}  // namespace haul::config
