// haul pipe: the client's standard input becomes the listener's standard output.
#include <poll.h>
#include <sys/eventfd.h>

#include <csignal>
#include <future>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "cli/command.h"
#include "cli/network_options.h"
#include "haul/stream.h"
#include "truck/library/exception_bridge.h"

namespace haul::cli {
namespace {

constexpr std::size_t kCopySize = 256 * kKibibyte;

struct PipeOptions {
  std::optional<SocketAddress> listen_address;
  std::optional<std::string> server;
  double timeout_seconds = 61;
  NetworkOptions network;
  StreamOptions stream;
};

[[noreturn]] void throw_system_error(const char* operation) {
  throw Exception(Exception::Kind::kPermanent,
                  make_system_error(ErrorCause::kFailed, "cannot {}", operation).value().message);
}

void write_received_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written_size = ::write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (written_size < 0) throw_system_error("write to standard output");
    bytes = bytes.subspan(written_size);
  }
}

void copy_to_output(Stream& stream) {
  std::vector<std::byte> buffer(kCopySize);
  while (const std::size_t size = stream.read(buffer))
    write_received_bytes(std::span(buffer).first(size));
}

// A client starts a handshake on each link and resets all but one. A proxy has completed its own by
// then, so a plaintext connection counts as the client only once it delivers a byte or its end.
Stream accept_plaintext_client(Listener& listener, std::chrono::milliseconds timeout) {
  Stream stream = listener.accept();
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    std::array<std::byte, 1> first_byte{};
    std::size_t size = 0;
    const Expected<> result = library::catch_exception([&] { size = stream.read(first_byte); });
    if (result) {
      write_received_bytes(std::span(first_byte).first(size));
      return stream;
    }
    auto next_stream = std::async(std::launch::async, &Listener::accept, &listener);
    if (next_stream.wait_until(std::max(deadline, std::chrono::steady_clock::now() + 1s)) ==
        std::future_status::timeout) {
      listener.abort();
      throw library::to_exception(result.error());
    }
    stream = next_stream.get();
  }
}

// Returns early, without closing the stream, when `cancellation` becomes readable.
void copy_from_input(Stream& stream, const FileDescriptor& cancellation) {
  std::vector<std::byte> buffer(kCopySize);
  while (true) {
    std::array descriptors{pollfd{STDIN_FILENO, POLLIN}, pollfd{cancellation.get(), POLLIN}};
    if (::poll(descriptors.data(), descriptors.size(), -1) < 0) continue;
    if (descriptors[1].revents != 0) return;
    const ssize_t size = ::read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size < 0) throw_system_error("read standard input");
    if (size == 0) return stream.close_write();
    stream.write(std::span(buffer).first(size));
  }
}

// The listener ends its direction only after it has written everything, so the client's success
// means that the data reached the listener's output.
void run_listener(const PipeOptions& options) {
  std::optional<Listener> listener(std::in_place, options.listen_address->to_string(),
                                   options.stream);
  fmt::print(stderr, "listening on {}\n", listener->get_address());
  Stream stream = options.stream.is_plaintext
                      ? accept_plaintext_client(*listener, options.stream.progress_timeout)
                      : listener->accept();
  listener.reset();
  copy_to_output(stream);
  stream.close();
}

// A second thread reads the stream, so that a failure is noticed while the input is idle.
Expected<> run_client(const PipeOptions& options) {
  std::optional<Stream> stream;
  HAUL_TRY(
      library::catch_exception([&] { stream = Stream::connect(*options.server, options.stream); }));
  const FileDescriptor cancellation(eventfd(0, EFD_CLOEXEC));
  auto output_result = std::async(std::launch::async, [&] {
    auto result = library::catch_exception([&] { copy_to_output(*stream); });
    if (!result) eventfd_write(cancellation.get(), 1);
    return result;
  });
  auto input_result = library::catch_exception([&] { copy_from_input(*stream, cancellation); });
  if (!input_result) {
    stream->abort();
    return input_result;
  }
  HAUL_TRY(output_result.get());
  return library::catch_exception([&] { stream->close(); });
}

Expected<> run_pipe(PipeOptions& options) {
  if (options.listen_address.has_value() == options.server.has_value()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "exactly one of --listen and --server is required");
  }
  if (options.stream.is_plaintext != options.stream.credentials_directory.empty()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "exactly one of --credentials and --plaintext is required");
  }
  std::signal(SIGPIPE, SIG_IGN);
  options.stream.network = options.network.network.value_or(options.stream.network);
  options.stream.interfaces = options.network.interfaces;
  options.stream.progress_timeout =
      std::chrono::ceil<std::chrono::milliseconds>(from_seconds(options.timeout_seconds));
  if (options.server) return run_client(options);
  return library::catch_exception([&] { run_listener(options); });
}

void add_pipe_command(Command& root) {
  const auto options = std::make_shared<PipeOptions>();
  Command command = root.add_subcommand(
      "pipe", "Copy the client's standard input to the listener's standard output",
      "haul pipe --server 192.0.2.1:7400 --credentials truck-17 < video.mp4");
  command.add_option("--listen", &options->listen_address, "Wait for one client on this address");
  command.add_option("--server", &options->server, "Connect to the listener at this address")
      .set_value_name("HOST:PORT");
  command
      .add_option("--credentials", &options->stream.credentials_directory,
                  "Credentials directory: role server to listen, role truck to connect")
      .set_value_name("DIR");
  command.add_option("--plaintext", &options->stream.is_plaintext,
                     "No TLS, for other Multipath TCP stacks; altered bytes may go undetected");
  command
      .add_option("--timeout", &options->timeout_seconds,
                  "Fail with exit code 75 after this long without progress")
      .set_range(0.1, 86'400)
      .set_value_name("SECONDS");
  options->network.add_network_option(command);
  options->network.add_interface_option(command);
  command.set_action([options] { return run_pipe(*options); });
}

const CommandRegistration kPipeRegistration(add_pipe_command);

}  // namespace
}  // namespace haul::cli
