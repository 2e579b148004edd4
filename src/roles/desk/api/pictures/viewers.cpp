#include "desk/api/pictures/viewers.h"

#include <fmt/core.h>

#include "desk/api/pictures/stand_ins.h"
#include "time/timecode.h"

namespace framelock {
namespace {

/// Tiles that arrive wake the thread. This is only for those that do not.
constexpr Duration kOverdueCheckPeriod = 10ms;
/// Takes come in by the same thread, so a pass over the viewers gives way to them after this long.
constexpr Duration kLongestPass = 1ms;

/// In tens, so that viewers on one network share their messages.
std::int64_t line_ms(const LinePacer& line) { return (line.round_trip() + 5ms) / 10ms * 10; }

/// A line of JSON, and then the JPEG files that it lists, one after another.
http::Socket::Message instant(const Snapshot& snapshot, const std::vector<Tile>& tiles,
                              const LinePacer& line) {
  const Show& show = *snapshot.show;
  const FrameNumber frame = tiles.at(0).frame;
  Json header{{"frame", frame},
              {"timecode", timecode_of(show.rate, frame).label()},
              {"age_ms", to_ms(snapshot.time.value() - show.rate.capture(frame))},
              {"tiles", Json::array()}};
  if (line.is_paced()) header["line_ms"] = line_ms(line);
  for (const Tile& tile : tiles)
    header["tiles"].push_back({{"camera", show.name_of(tile.camera)}, {"bytes", tile.jpeg.size()}});
  std::string message = http::json_text(header) + '\n';
  for (const Tile& tile : tiles) message.append(tile.jpeg.begin(), tile.jpeg.end());
  return std::make_shared<const std::string>(std::move(message));
}

}  // namespace

Viewers::Viewers(ApiContext& context, Desk& desk) : context_(context), desk_(desk), wall_(desk.show().rate) {
  desk.proxies().on_tile([this](Tile tile) {
    arrived_.post(std::move(tile));
    wake();
  });
  context_.thread.every(kOverdueCheckPeriod, [this] {
    ask_for_proxies(context_.desk_handle.snapshot());
    wake();
  });
}

void Viewers::wake() {
  if (!is_woken_.exchange(true)) context_.thread.post([this] { send_ready(); });
}

void Viewers::watch(const std::shared_ptr<http::Socket>& socket, std::vector<Id> cameras, bool is_paced) {
  if (cameras.empty() && !viewers_.contains(socket)) return;
  if (cameras.size() > kMaxTilesPerViewer) {
    reject("cameras", fmt::format("a socket may watch at most {}", kMaxTilesPerViewer));
  }
  std::set<Id> watched(cameras.begin(), cameras.end());
  for (const auto& [other, viewer] : viewers_) {
    if (other != socket) watched.insert(viewer.cameras.begin(), viewer.cameras.end());
  }
  if (watched.size() > kMaxWatchedCameras) {
    throw ApiError(429, "too_many_cameras",
                   fmt::format("cameras: a desk's viewers may watch at most {} in all", kMaxWatchedCameras));
  }
  if (cameras.empty()) {
    viewers_.erase(socket);
  } else {
    Viewer& viewer =
        viewers_.try_emplace(socket, Viewer{LinePacer(context_.desk_handle.show()->rate, is_paced)})
            .first->second;
    viewer.cameras = std::move(cameras);
    viewer.number = ++watches_;
    viewer.regrading_since.reset();
  }
  context_.status->set("desk_watched_cameras", static_cast<double>(watched.size()));
  watched_ = std::move(watched);
  asked_.reset();  // A reload may have changed their flows.
  ask_for_proxies(context_.desk_handle.snapshot());
}

bool Viewers::got(const std::shared_ptr<http::Socket>& socket, FrameNumber frame) {
  Viewer* const viewer = lookup(viewers_, socket);
  return viewer != nullptr && viewer->line.note_got(context_.desk_handle.now(), frame);
}

void Viewers::ask_for_proxies(const Snapshot& snapshot) {
  const FrameNumber oldest =
      snapshot.time ? snapshot.show->rate.frame_at(*snapshot.time - Wall::kOldest) : kForever;
  StandIns needed;
  for (const Id source : watched_) needed.add(snapshot, source, oldest);
  for (const Id production : needed.productions) context_.desk_handle.follow(production);
  if (asked_ == needed.cameras) return;
  asked_ = needed.cameras;
  desk_.post(
      [this, cameras = std::move(needed.cameras)](MonoTime now) { desk_.proxies().watch(now, cameras); });
}

void Viewers::send_ready() {
  is_woken_ = false;
  std::vector<Tile> tiles = arrived_.take();
  const Snapshot snapshot = context_.desk_handle.snapshot();
  // Pictures come straight from venues, so they would go on at a desk that no withdrawal can reach.
  if (!snapshot.time || !context_.authorizer.is_confirmed(context_.desk_handle.now())) return;
  const ShowTime now = *snapshot.time;
  for (Tile& tile : tiles) {
    if (const Camera* camera = lookup(snapshot.show->cameras, tile.camera)) {
      wall_.add(now, std::move(tile), snapshot.show->usual_delay(camera->venue, context_.self().site));
    }
  }
  wall_.forget_old(now);
  for (const Regrader::Job& job : regrader_.take_done()) send_regraded(snapshot, job);

  // Most watch the same.
  std::map<std::tuple<FrameNumber, std::vector<Id>, std::int64_t>, http::Socket::Message> made;
  const MonoTime until = context_.desk_handle.now() + kLongestPass;
  const auto first = viewers_.lower_bound(std::exchange(next_viewer_, {}).lock());
  for (auto at = first; at != viewers_.end(); ++at) {
    auto& [socket, viewer] = *at;
    if (at != first && context_.desk_handle.now() >= until) {
      next_viewer_ = socket;
      return wake();
    }
    // Nothing is made for one that has not taken the last.
    const MonoTime time = context_.desk_handle.now();
    if (socket->is_busy() || viewer.regrading_since || !viewer.line.may_send(time)) continue;
    for (const FrameNumber frame : take_ready(snapshot, viewer)) {
      auto& message = made[{frame, viewer.cameras, line_ms(viewer.line)}];
      if (!message) message = instant(snapshot, tiles_of(snapshot, viewer.cameras, frame), viewer.line);
      if (const int grade = viewer.line.choose_grade(message->size()); grade > 0) {
        viewer.regrading_since = time;
        regrader_.post({viewer.number, grade, tiles_of(snapshot, viewer.cameras, frame)});
      } else {
        viewer.line.note_sent(time, frame, message->size());
        socket->send_newest(message);
      }
    }
  }
}

void Viewers::send_regraded(const Snapshot& snapshot, const Regrader::Job& job) {
  const auto found =
      std::ranges::find(viewers_, job.viewer, [](const auto& each) { return each.second.number; });
  if (found == viewers_.end()) return;
  auto& [socket, viewer] = *found;
  const MonoTime now = context_.desk_handle.now();
  const http::Socket::Message message = instant(snapshot, job.tiles, viewer.line);
  viewer.line.note_sent(now, job.tiles.at(0).frame, message->size(),
                        now - std::exchange(viewer.regrading_since, {}).value_or(now));
  socket->send_newest(message);
}

std::vector<FrameNumber> Viewers::take_ready(const Snapshot& snapshot, Viewer& viewer) const {
  const ShowTime now = snapshot.time.value();
  std::vector<Id> awaited = viewer.cameras;
  const FrameNumber next = std::max(viewer.shown + 1, snapshot.show->rate.frame_at(now - Wall::kOldest));
  for (Id& source : awaited) source = stand_in(snapshot, source, next);
  std::vector<FrameNumber> ready;
  while (const auto frame = wall_.next(now, awaited, viewer.shown)) ready.push_back(viewer.shown = *frame);
  // The socket holds one picture as it sends another, so any between those would be replaced. A narrow line
  // has room only for the newest.
  if (ready.size() > 1) ready.erase(ready.begin() + (viewer.line.is_narrow() ? 0 : 1), ready.end() - 1);
  return ready;
}

std::vector<Tile> Viewers::tiles_of(const Snapshot& snapshot, const std::vector<Id>& cameras,
                                    FrameNumber frame) const {
  std::vector<Tile> tiles;
  for (const Id camera : cameras) {
    const Buffer* jpeg = wall_.jpeg(stand_in(snapshot, camera, frame), frame);
    tiles.push_back({camera, frame, jpeg != nullptr ? *jpeg : Buffer()});
  }
  return tiles;
}

}  // namespace framelock
