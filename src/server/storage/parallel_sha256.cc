#include "server/storage/parallel_sha256.h"

#include <algorithm>

#ifdef HAUL_HAS_SHA256_KERNELS
#include <cpuid.h>
#endif

namespace haul::storage {
namespace {

constexpr std::size_t kHashBlockSize = 64;
constexpr std::size_t kWordCount = 8;
constexpr std::size_t kMaxLaneCount = 16;
// The lanes are reassigned this often, so that three equal streams keep two lanes full.
constexpr std::size_t kMaxStepBlockCount = 1024;

// SHA256_ARGS of intel-ipsec-mb.
struct KernelArguments {
  alignas(64) std::array<std::uint32_t, kWordCount * kMaxLaneCount> words{};
  std::array<const std::uint8_t*, kMaxLaneCount> data{};
};

// Compresses the same number of blocks in each lane.
struct Kernel {
  void (*compress_blocks)(KernelArguments* arguments, std::uint64_t block_count) = nullptr;
  std::size_t lane_count = 0;
  std::size_t min_stream_count = 0;  // With fewer streams, the next kernel is faster.
  // Of KernelArguments::words.
  std::size_t lane_stride = 0;
  std::size_t word_stride = 0;
};

#ifdef HAUL_HAS_SHA256_KERNELS
// The library's public interface hashes only whole messages, but an upload resumes from a stored
// state. These two are internal, so CMakeLists.txt enables them only for the tested version.
extern "C" void call_sha256_x16_avx512_from_c(KernelArguments*, std::uint64_t);
extern "C" void call_sha256_ni_x2_sse_from_c(KernelArguments*, std::uint64_t);

bool has_sha_instructions() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ebx & bit_SHA) != 0;
}

// Widest first.
std::vector<Kernel> select_kernels() {
  std::vector<Kernel> kernels;
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512vl")) {
    kernels.push_back({call_sha256_x16_avx512_from_c, 16, has_sha_instructions() ? 9U : 3U, 1, 16});
  }
  if (has_sha_instructions()) kernels.push_back({call_sha256_ni_x2_sse_from_c, 2, 2, 8, 1});
  return kernels;
}
#else
std::vector<Kernel> select_kernels() { return {}; }
#endif

// Precondition: every stream is at a block boundary. Unused lanes repeat the first stream.
void advance_streams(const Kernel& kernel, std::span<HashUpdate> streams, std::size_t block_count) {
  KernelArguments arguments;
  for (std::size_t lane = 0; lane < kernel.lane_count; ++lane) {
    const HashUpdate& stream = streams[lane < streams.size() ? lane : 0];
    arguments.data[lane] = stream.data.data();
    for (std::size_t word = 0; word < kWordCount; ++word) {
      arguments.words[lane * kernel.lane_stride + word * kernel.word_stride] =
          stream.state->words[word];
    }
  }
  kernel.compress_blocks(&arguments, block_count);
  for (std::size_t lane = 0; lane < streams.size(); ++lane) {
    HashUpdate& stream = streams[lane];
    for (std::size_t word = 0; word < kWordCount; ++word) {
      stream.state->words[word] =
          arguments.words[lane * kernel.lane_stride + word * kernel.word_stride];
    }
    stream.state->byte_count += block_count * kHashBlockSize;
    stream.data = stream.data.subspan(block_count * kHashBlockSize);
  }
}

// Takes the longest streams first, so that few lanes are empty at the end. Returns when too few
// streams have a whole block left, and finishes those that have none.
void run_kernel(const Kernel& kernel, std::vector<HashUpdate>& streams) {
  const auto get_block_count = [](const HashUpdate& stream) {
    return stream.data.size() / kHashBlockSize;
  };
  while (true) {
    std::ranges::sort(streams, std::greater(), get_block_count);
    for (; !streams.empty() && get_block_count(streams.back()) == 0; streams.pop_back()) {
      streams.back().state->update(streams.back().data);
    }
    if (streams.size() < kernel.min_stream_count) return;
    const auto lanes = std::span(streams).first(std::min(streams.size(), kernel.lane_count));
    advance_streams(kernel, lanes, std::min(get_block_count(lanes.back()), kMaxStepBlockCount));
  }
}

}  // namespace

void update_hashes(std::span<const HashUpdate> updates) {
  static const std::vector<Kernel> kKernels = select_kernels();
  std::vector<HashUpdate> streams(updates.begin(), updates.end());
  for (HashUpdate& stream : streams) {
    const std::size_t head_size =
        std::min(stream.data.size(), (0 - stream.state->byte_count) % kHashBlockSize);
    stream.state->update(stream.data.first(head_size));
    stream.data = stream.data.subspan(head_size);
  }
  for (const Kernel& kernel : kKernels) run_kernel(kernel, streams);
  for (const HashUpdate& stream : streams) stream.state->update(stream.data);
}

}  // namespace haul::storage
