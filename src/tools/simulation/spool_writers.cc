#include "tools/simulation/spool_writers.h"

#include <algorithm>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {

SpoolWriters::SpoolWriters(World& world, SimulatedSpool& spool, TimePoint end, bool has_busy_log)
    : world_(world),
      spool_(spool),
      end_(end),
      random_(world.draw_seed()),
      interruption_probability_(draw_choice(random_, {0.0, 0.005, 0.03})) {
  HAUL_CHECK(spool.create_directory("camera/").has_value());
  spool.get_observer().handle_access = std::bind_front(&SpoolWriters::interrupt_agent, this);
  repeat_action(draw_log_uniform(random_, 1s, 10s),
                [this] { change_clip(kClipPaths[random_.draw_below(kClipPaths.size())]); });
  if (has_busy_log || random_.draw_bool(0.7)) {
    repeat_action(draw_log_uniform(random_, 1s, 10s) / (has_busy_log ? 4 : 1),
                  [this] { change_log(); });
  }
  repeat_action(30s, [this] { spool_.sync_everything(); });
}

void SpoolWriters::repeat_action(Duration max_interval, const std::function<void()>& action) {
  const TimePoint time = world_.get_time() + draw_log_uniform(random_, 50ms, max_interval);
  if (time >= end_) return;
  world_.get_scheduler().call_at(time, [=, this] {
    action();
    repeat_action(max_interval, action);
  });
}

// A program opens only the paths that it has chosen itself.
void SpoolWriters::interrupt_agent(const InodePtr& inode) {
  if (world_.get_time() >= end_ || !random_.draw_bool(interruption_probability_)) return;
  const auto is_at = [&](const std::string& path) {
    return spool_.get_files().contains(path) && spool_.get_files().at(path) == inode;
  };
  if (is_at(kLogPath)) return change_log();
  if (const auto* path = std::ranges::find_if(kClipPaths, is_at); path != kClipPaths.end()) {
    change_clip(*path);
  }
}

void SpoolWriters::change_clip(const std::string& path) {
  const double kind = random_.draw_fraction();
  if (!spool_.get_files().contains(path) || kind < 0.15) {
    std::vector<Buffer>& contents = earlier_contents_[path];
    if (!contents.empty() && random_.draw_bool(0.3)) {
      spool_.create_file(path, contents[random_.draw_below(contents.size())]);
    } else {
      append_bytes(contents.emplace_back(), 4e5);
      spool_.create_file(path, contents.back());
    }
  } else if (kind < 0.5) {
    edit_file(path, 1 + random_.draw_below(2), [this](Buffer& content) { rewrite_bytes(content); });
  } else if (kind < 0.75) {
    edit_file(path, 1 + random_.draw_below(3),
              [this](Buffer& content) { append_bytes(content, 5e4); });
  } else if (kind < 0.9) {
    spool_.change_attributes(*spool_.get_files().at(path));
  } else {
    spool_.delete_file(path);
  }
}

void SpoolWriters::change_log() {
  if (!spool_.get_files().contains(kLogPath)) spool_.create_file(kLogPath, {});
  const auto make_rotated_path = [this] {
    return fmt::format("{}.{}-{}", kLogPath, spool_.get_boot_count(),
                       spool_.get_instances().size());
  };
  const double kind = random_.draw_fraction();
  if (kind < 0.7 || spool_.get_files().at(kLogPath)->content.empty()) {
    edit_file(kLogPath, 1 + random_.draw_below(8),
              [this](Buffer& content) { append_bytes(content, 1e4); });
  } else if (kind < 0.83) {
    const std::string path = make_rotated_path();
    spool_.move_file(kLogPath, path);
    schedule_deletion(path);
  } else if (kind < 0.92) {
    const std::string copy_path = make_rotated_path();
    spool_.copy_and_truncate(kLogPath, copy_path);
    // As with an `olddir` outside the spool.
    random_.draw_bool(0.4) ? spool_.delete_file(copy_path) : schedule_deletion(copy_path);
  } else if (kind < 0.97) {
    edit_file(kLogPath, 1, [this](Buffer& content) { rewrite_bytes(content); });
  } else {
    spool_.delete_file(kLogPath);
  }
}

// As after logrotate's `compress`, or at the end of its `rotate` count.
void SpoolWriters::schedule_deletion(const std::string& path) {
  const TimePoint time = world_.get_time() + draw_log_uniform(random_, 10ms, 10s);
  if (time >= end_ || !random_.draw_bool(0.3)) return;
  world_.get_scheduler().call_at(time, [this, path] {
    if (spool_.get_files().contains(path)) spool_.delete_file(path);
  });
}

void SpoolWriters::edit_file(const std::string& path, std::uint64_t count, const Edit& edit) {
  const InodePtr inode = spool_.get_files().at(path);
  ++inode->writer_count;
  ++inode->write_open_count;
  continue_editing(inode, count, edit);
}

// A lease blocks the writer's open() until it is released.
void SpoolWriters::continue_editing(const InodePtr& inode, std::uint64_t count, const Edit& edit) {
  if (inode->lease_count == 0) {
    Buffer content = inode->content;
    edit(content);
    spool_.write_file(*inode, std::move(content));
    if (--count == 0) return spool_.close_writer(inode);
  }
  world_.get_scheduler().call_after(draw_log_uniform(random_, 1ms, 1s),
                                    [=, this, boot_count = spool_.get_boot_count()] {
                                      if (spool_.get_boot_count() != boot_count) return;
                                      continue_editing(inode, count, edit);
                                    });
}

void SpoolWriters::append_bytes(Buffer& content, double max_size) {
  const std::size_t offset = content.size();
  content.resize(offset +
                 static_cast<std::size_t>(draw_log_uniform(random_, max_size / 100, max_size)));
  random_.fill_bytes(MutableBytes(content).subspan(offset));
}

void SpoolWriters::rewrite_bytes(Buffer& content) {
  if (content.empty()) return;
  const std::size_t offset = random_.draw_bool(0.5) ? 0 : random_.draw_below(content.size());
  if (random_.draw_bool(0.2)) return content.resize(offset);
  random_.fill_bytes(
      MutableBytes(content).subspan(offset, std::min<std::size_t>(16, content.size() - offset)));
}

}  // namespace haul::simulation
