// The peer of `haul serve`: kernel Multipath TCP, OpenSSL, SHA-256, O_DIRECT and fdatasync().
//
//   peer_ingest serve ADDRESS:PORT CREDENTIALS_DIR DATA_DIR
//   peer_ingest send|idle ADDRESS:PORT CREDENTIALS_DIR CONNECTION_COUNT [MBIT_PER_CONNECTION]
//
// Both print JSON lines like those of `haul load`, and run until they are killed.
#include <fcntl.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/resource.h>

#include <csignal>
#include <latch>
#include <list>

#include "base/sha256.h"
#include "os/runtime/socket.h"
#include "os/runtime/worker_pool.h"
#include "transport/tls/credentials.h"

namespace haul {
namespace {

using runtime::EventLoop;
using SslPtr = std::unique_ptr<SSL, decltype(&SSL_free)>;
using AlignedBuffer = std::unique_ptr<std::uint8_t[], decltype(&std::free)>;

constexpr std::size_t kBlockSize = 4096;
// As in haul, a connection commits at least once a second. With larger buffers, the peer would
// still be faulting their pages in after the warm-up.
constexpr std::size_t kCommitSize = kMebibyte;
constexpr Duration kCommitInterval = 1s;
constexpr std::size_t kDiskThreadCount = 16;
constexpr std::size_t kSenderThreadCount = 4;

void print_event(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

struct Upload {
  FileDescriptor socket;
  FileDescriptor file;
  SslPtr ssl{nullptr, SSL_free};
  EventLoop::Registration watch;
  Sha256State hash;
  AlignedBuffer filling{nullptr, std::free};
  AlignedBuffer writing{nullptr, std::free};
  std::size_t filled_size = 0;
  std::uint64_t file_size = 0;
  TimePoint commit_time;
  bool is_committing = false;
};

class Server {
 public:
  Server(const SocketAddress& address, tls::SslContextPtr context, std::string data_directory)
      : context_(std::move(context)),
        data_directory_(std::move(data_directory)),
        listener_(runtime::open_socket(AF_INET, SOCK_STREAM, IPPROTO_MPTCP).value()) {
    HAUL_CHECK(runtime::bind_socket(listener_, address));
    HAUL_CHECK(::listen(listener_.get(), SOMAXCONN) == 0);
  }

  void run() {
    const auto watch = loop_.watch_descriptor(listener_.get(), EPOLLIN, [&](auto) { accept(); });
    const TimePoint start_time = runtime::read_clock();
    const auto timer = loop_.add_timer(1s, [&](TimePoint now) {
      print_event(fmt::format(R"({{"event":"progress","elapsed_s":{},"committed_bytes":{}}})",
                              to_seconds(now - start_time), committed_bytes_));
    });
    loop_.run();
  }

 private:
  void accept() {
    FileDescriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
    if (!socket.is_valid()) return;
    Upload& upload = uploads_.emplace_back();
    upload.socket = std::move(socket);
    upload.ssl.reset(SSL_new(context_.get()));
    SSL_set_fd(upload.ssl.get(), upload.socket.get());
    SSL_set_accept_state(upload.ssl.get());
    SSL_set_mode(upload.ssl.get(), SSL_MODE_RELEASE_BUFFERS);
    SSL_set_read_ahead(upload.ssl.get(), 1);
    SSL_set_default_read_buffer_len(upload.ssl.get(), 64 * kKibibyte);
    upload.watch = loop_.watch_descriptor(upload.socket.get(), EPOLLIN,
                                          [this, &upload](auto) { receive_data(upload); });
  }

  void open_file(Upload& upload) {
    const std::string path = fmt::format("{}/{}", data_directory_, upload.socket.get());
    upload.file = FileDescriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_DIRECT, 0600));
    HAUL_CHECK(upload.file.is_valid());
    for (AlignedBuffer* buffer : {&upload.filling, &upload.writing}) {
      buffer->reset(static_cast<std::uint8_t*>(std::aligned_alloc(kBlockSize, kCommitSize)));
    }
    SSL_clear_mode(upload.ssl.get(), SSL_MODE_RELEASE_BUFFERS);
    upload.commit_time = loop_.get_time();
  }

  void receive_data(Upload& upload) {
    if (std::uint8_t byte = 0; !upload.file.is_valid()) {
      const int result = SSL_peek(upload.ssl.get(), &byte, 1);
      if (result <= 0) return stop_if_closed(upload, result);
      open_file(upload);
    }
    while (upload.filled_size < kCommitSize) {
      std::uint8_t* output = &upload.filling[upload.filled_size];
      const int size =
          SSL_read(upload.ssl.get(), output, static_cast<int>(kCommitSize - upload.filled_size));
      if (size <= 0) {
        stop_if_closed(upload, size);
        break;
      }
      upload.hash.update(Bytes(output, size));
      upload.filled_size += size;
    }
    const bool is_full = upload.filled_size == kCommitSize;
    if (upload.is_committing) {
      if (is_full) loop_.set_watched_events(upload.socket.get(), 0);
    } else if (is_full || loop_.get_time() >= upload.commit_time + kCommitInterval) {
      start_commit(upload);
    }
  }

  void stop_if_closed(Upload& upload, int result) {
    if (SSL_get_error(upload.ssl.get(), result) != SSL_ERROR_WANT_READ) loop_.stop();
  }

  void start_commit(Upload& upload) {
    const std::size_t size = upload.filled_size / kBlockSize * kBlockSize;
    upload.filling.swap(upload.writing);
    upload.filled_size -= size;
    std::memcpy(upload.filling.get(), upload.writing.get() + size, upload.filled_size);
    upload.is_committing = true;
    upload.commit_time = loop_.get_time();
    const auto write_block = [&upload, size] {
      HAUL_CHECK(::pwrite(upload.file.get(), upload.writing.get(), size, upload.file_size) ==
                 static_cast<ssize_t>(size));
      HAUL_CHECK(::fdatasync(upload.file.get()) == 0);
    };
    disk_pool_.submit(loop_, write_block, [this, &upload, size] {
      upload.file_size += size;
      committed_bytes_ += size;
      upload.is_committing = false;
      SSL_write(upload.ssl.get(), &upload.file_size, sizeof(upload.file_size));
      if (upload.filled_size < kCommitSize) return;
      loop_.set_watched_events(upload.socket.get(), EPOLLIN);
      receive_data(upload);
    });
  }

  EventLoop loop_;
  tls::SslContextPtr context_;
  std::string data_directory_;
  FileDescriptor listener_;
  std::list<Upload> uploads_;
  std::uint64_t committed_bytes_ = 0;
  runtime::WorkerPool disk_pool_{kDiskThreadCount, "peer-disk"};
};

struct Sender {
  FileDescriptor socket;
  SslPtr ssl;
};

Sender connect_sender(const SocketAddress& server, SSL_CTX* context) {
  Sender sender{FileDescriptor(::socket(AF_INET, SOCK_STREAM, IPPROTO_MPTCP)),
                SslPtr(SSL_new(context), SSL_free)};
  const runtime::NativeAddress address = runtime::to_native_address(server);
  HAUL_CHECK(::connect(sender.socket.get(), &address.generic, address.get_size()) == 0);
  SSL_set_fd(sender.ssl.get(), sender.socket.get());
  HAUL_CHECK(SSL_connect(sender.ssl.get()) == 1);
  HAUL_CHECK(::fcntl(sender.socket.get(), F_SETFL, O_NONBLOCK) == 0);
  return sender;
}

void send_forever(const std::vector<Sender>& senders) {
  EventLoop loop;
  const Buffer data(64 * kKibibyte, 0x5a);
  std::vector<EventLoop::Registration> watches;
  watches.reserve(senders.size());
  for (const Sender& sender : senders) {
    watches.push_back(loop.watch_descriptor(sender.socket.get(), EPOLLOUT, [&](auto) {
      SSL_write(sender.ssl.get(), data.data(), static_cast<int>(data.size()));
    }));
  }
  loop.run();
}

// Writes one segment of a full TLS record per connection in turn, so that packets are evenly paced,
// like those of `haul load` or of a modem.
void send_at_rate(const std::vector<Sender>& senders, double megabits_per_second) {
  constexpr std::size_t kSegmentSize = 1400;
  const Buffer record(16 * kKibibyte, 0x5a);
  const Duration interval =
      from_seconds(kSegmentSize * 8 / (megabits_per_second * 1e6 * senders.size()));
  for (const Sender& sender : senders) {
    SSL_set0_wbio(sender.ssl.get(), BIO_new(BIO_s_mem()));
    HAUL_CHECK(runtime::set_socket_option(sender.socket, IPPROTO_TCP, TCP_NODELAY, 1));
  }
  for (TimePoint due_time = runtime::read_clock(); !senders.empty();) {
    for (const Sender& sender : senders) {
      std::this_thread::sleep_for((due_time += interval) - runtime::read_clock());
      BIO* output = SSL_get_wbio(sender.ssl.get());
      if (BIO_ctrl_pending(output) < kSegmentSize) {
        SSL_write(sender.ssl.get(), record.data(), static_cast<int>(record.size()));
      }
      char* ciphertext = nullptr;
      BIO_get_mem_data(output, &ciphertext);
      const ssize_t sent_size = ::send(sender.socket.get(), ciphertext, kSegmentSize, 0);
      std::array<char, kSegmentSize> sent_bytes{};
      if (sent_size > 0) BIO_read(output, sent_bytes.data(), static_cast<int>(sent_size));
    }
  }
}

void run_senders(const SocketAddress& server, SSL_CTX* context, std::size_t connection_count,
                 const std::function<void(const std::vector<Sender>&)>& use_senders) {
  std::latch connected(kSenderThreadCount);
  std::vector<std::jthread> threads;
  for (std::size_t first_index = 0; first_index < kSenderThreadCount; ++first_index) {
    threads.emplace_back([&, first_index] {
      std::vector<Sender> senders;
      for (std::size_t index = first_index; index < connection_count; index += kSenderThreadCount) {
        senders.push_back(connect_sender(server, context));
      }
      connected.arrive_and_wait();
      use_senders(senders);
    });
  }
  connected.wait();
  print_event(R"({"event":"connected"})");
}

}  // namespace
}  // namespace haul

int main(int argument_count, char** arguments) {
  using namespace haul;
  if (argument_count != 5 && argument_count != 6) {
    fmt::print(stderr,
               "usage: peer_ingest serve|send|idle ADDRESS:PORT CREDENTIALS_DIR ARGUMENT\n");
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  const std::string mode = arguments[1];
  const SocketAddress address = parse_socket_address(arguments[2]).value();
  const auto credentials = tls::Credentials::load(arguments[3]).value();
  const auto context = credentials->create_ssl_context({tls::Role::kTruck, tls::Role::kServer});
  HAUL_CHECK(SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256") == 1);
  if (mode == "serve") {
    Server(address, context, arguments[4]).run();
  } else {
    run_senders(address, context.get(), std::stoul(arguments[4]), [&](const auto& senders) {
      if (mode == "idle") return EventLoop().run();
      argument_count == 6 ? send_at_rate(senders, std::stod(arguments[5])) : send_forever(senders);
    });
  }
  return 0;
}
