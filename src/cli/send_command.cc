// `haul send`: uploads files and exits when they are saved.
#include <poll.h>
#include <unistd.h>

#include <cstdio>
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/network_options.h"
#include "truck/send/file_uploader.h"
#include "truck/send/progress_display.h"

namespace haul::cli {
namespace {

constexpr Duration kRedrawInterval = 200ms;

struct SendOptions {
  std::vector<std::string> paths;
  std::string name;
  std::vector<std::string> servers;
  std::string credentials_directory;
  NetworkOptions network;
  std::string congestion_control{congestion::kDefaultAlgorithm};
  bool is_json = false;
};

void print_text(std::FILE* stream, const std::string& text) {
  std::fwrite(text.data(), 1, text.size(), stream);
  std::fflush(stream);
}

std::string format_json_event(const upload::UploadEvent& event) {
  nlohmann::ordered_json object{{"event", upload::to_string(event.kind)},
                                {"name", event.description.name},
                                {"committed_offset", event.committed_offset}};
  if (event.id != 0) {
    object["size"] = event.get_size();
    object["generation"] = event.generation;
  }
  if (event.server != SocketAddress{}) object["server"] = event.server.to_string();
  if (event.kind == upload::EventKind::kCompleted) {
    object["sha256"] = to_hex(event.seal->sha256);
    object["upload_id"] = to_hex(event.description.upload_id);
    object["completion_sequence"] = event.ordinal.value;
    object["link_bytes"] = event.encoded_bytes;
    object["open_count"] = event.open_count;
  }
  if (event.kind == upload::EventKind::kFailed) object["error"] = event.error.message;
  return dump_json(object) + '\n';
}

// Keeps the progress lines at the bottom of the terminal on stderr.
class ProgressRegion {
 public:
  void draw_lines(const std::vector<std::string>& lines) {
    // Line wrapping is off while they are drawn, so that each takes one row.
    std::string text = take_erase_sequence() + "\x1b[?7l";
    for (const std::string& line : lines) text += line + '\n';
    print_text(stderr, text + "\x1b[?7h");
    line_count_ = lines.size();
  }
  void erase_lines() { print_text(stderr, take_erase_sequence()); }

 private:
  std::string take_erase_sequence() {
    return line_count_ == 0 ? "" : fmt::format("\x1b[{}F\x1b[J", std::exchange(line_count_, 0));
  }

  std::size_t line_count_ = 0;
};

std::string describe_failure(const upload::UploadEvent& event) {
  if (event.id == 0) return escape_unprintable(event.error.message);
  return escape_unprintable(fmt::format("cannot save {}: {} (committed_offset={} of {})",
                                        event.description.name, event.error.message,
                                        event.committed_offset, event.get_size()));
}

// For the progress display. A size is 0 if it is unknown; the hashing pass reports the cause.
std::vector<std::uint64_t> read_file_sizes(const std::vector<std::string>& paths) {
  constexpr Duration kStatTimeout = 2s;
  std::packaged_task task([paths] {
    std::vector<std::uint64_t> sizes;
    for (const std::string& path : paths) {
      std::error_code error;
      const std::uint64_t size = std::filesystem::file_size(path, error);
      sizes.push_back(error ? 0 : size);
    }
    return sizes;
  });
  auto sizes = task.get_future();
  std::thread(std::move(task)).detach();  // An unresponsive mount blocks it.
  return sizes.wait_for(kStatTimeout) == std::future_status::ready
             ? sizes.get()
             : std::vector<std::uint64_t>(paths.size());
}

void copy_standard_input(const std::shared_ptr<send::PipeSource>& source) {
  Buffer buffer(256 * kKibibyte);
  while (true) {
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN};  // It may be non-blocking.
    ::poll(&input, 1, -1);
    const ssize_t size = ::read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size == 0) return source->finish();
    if (size < 0 && errno != EINTR && errno != EAGAIN) {
      return source->close(
          make_system_error(ErrorCause::kFailed, "cannot read standard input").value());
    }
    if (size > 0 && !source->write(Bytes(buffer).first(size))) return;
  }
}

Expected<> send_files(const SendOptions& options) {
  const bool reads_standard_input = std::ranges::count(options.paths, "-") > 0;
  if (options.name.empty() ? reads_standard_input : options.paths.size() > 1) {
    return make_error(ErrorCause::kInvalidArgument,
                      "\"-\" needs --name, and --name needs exactly one FILE");
  }
  const bool shows_progress = !options.is_json && ::isatty(STDERR_FILENO) == 1;
  std::vector<upload::FileSourceOptions> files;
  files.reserve(options.paths.size());
  for (const std::string& path : options.paths) {
    files.push_back({path, options.name.empty() ? std::filesystem::path(path).filename().string()
                                                : options.name});
  }
  const std::vector<std::uint64_t> sizes =
      shows_progress ? read_file_sizes(options.paths) : std::vector<std::uint64_t>(files.size());
  HAUL_TRY(send::check_distinct_names(files));
  auto uploader =
      send::FileUploader::open({{options.network.get_network_kind(), options.network.interfaces},
                                options.servers,
                                options.credentials_directory,
                                options.congestion_control});
  HAUL_TRY(uploader);

  send::ProgressDisplay display(files.size(),
                                std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0}));
  ProgressRegion region;
  runtime::EventLoop::Registration redraw_timer;
  if (shows_progress) {
    redraw_timer = (*uploader)->get_loop().add_timer(kRedrawInterval, [&](TimePoint now) {
      region.draw_lines(
          display.format_lines(now, (*uploader)->get_status(), (*uploader)->get_interfaces()));
    });
  }

  std::optional<Error> first_error;
  std::size_t failure_count = 0;
  const auto handle_event = [&](std::size_t index, const upload::UploadEvent& event) {
    if (options.is_json) print_text(stdout, format_json_event(event));
    if (event.kind == upload::EventKind::kCompleted && !options.is_json) {
      display.record_completion(event.get_size());
      region.erase_lines();
      print_text(
          stdout,
          fmt::format("saved {} ({}, sha256 {})\n", escape_unprintable(event.description.name),
                      format_byte_count(event.get_size()), to_hex(event.seal->sha256)));
    }
    if (event.kind != upload::EventKind::kFailed) return;
    display.record_failure(sizes[index]);
    if (failure_count++ == 0) first_error = {event.error.cause, describe_failure(event)};
    region.erase_lines();
    if (files.size() > 1) print_text(stderr, describe_failure(event) + '\n');
  };
  if (reads_standard_input) {
    const auto source = std::make_shared<send::PipeSource>((*uploader)->get_loop(), options.name);
    // Detached, because the upload may fail while the thread waits for input.
    std::thread(copy_standard_input, source).detach();
    (*uploader)->upload_pipe(source, handle_event);
  } else {
    (*uploader)->upload_files(files, handle_event);
  }
  region.erase_lines();
  if (!first_error) return {};
  if (files.size() == 1) return make_unexpected(*first_error);
  return make_error(first_error->cause, "{} of {} files were not saved", failure_count,
                    files.size());
}

void add_send_command(Command& root) {
  auto options = std::make_shared<SendOptions>();
  Command command =
      root.add_subcommand("send", "Upload files; running it again resumes them",
                          "haul send clip.mp4 --server 192.0.2.1:7400 --credentials truck-17");
  command
      .add_option("FILE", &options->paths,
                  "Files, each stored under its base name; - is standard input")
      .require();
  command.add_option("--name", &options->name, "Store the one FILE under this name");
  command.add_option("--server", &options->servers, "Ingest servers, tried in order")
      .set_value_name("HOST:PORT")
      .require();
  command.add_option("--credentials", &options->credentials_directory, "The truck's credentials")
      .set_value_name("DIR")
      .require();
  options->network.add_network_option(command);
  options->network.add_interface_option(command);
  command.add_option("--congestion-control", &options->congestion_control, "Congestion control")
      .set_choices(congestion::get_algorithm_names());
  command.add_option("--json", &options->is_json, "Print one JSON event per line on stdout");
  command.set_action([options] { return send_files(*options); });
}

const CommandRegistration kSendRegistration(add_send_command);

}  // namespace
}  // namespace haul::cli
