#include "rtp/egress.h"

#include <fmt/core.h>

#include <deque>
#include <fstream>
#include <sstream>

#include "io/descriptor.h"
#include "io/patient_saver.h"
#include "rtp/destination.h"
#include "rtp/sdp.h"
#include "show/load.h"

namespace framelock::rtp {
namespace {

/// For each stream. A thread that has been held up for longer skips to the present.
constexpr std::size_t kMaxWaitingFrames = 2;

/// A reader never sees half a file. Each start writes it afresh, so it needs no sync.
void write_sdp_file(const std::filesystem::path& file, const std::string& text, Id writer) {
  std::filesystem::create_directories(file.parent_path());
  // Twins on one machine write the same file.
  const std::filesystem::path draft =
      file.string() + "." + std::to_string(static_cast<std::uint32_t>(writer));
  std::ostringstream old;
  if (std::filesystem::is_regular_file(file)) old << std::ifstream(file).rdbuf();
  checked((std::ofstream(draft) << with_next_version(old.str(), text) << std::flush) ? 0 : -1,
          "cannot write " + file.string());
  std::filesystem::rename(draft, file);
}

class Sender final : public ServiceLoop {
 public:
  Sender(const Setup& setup, Service& service) : ServiceLoop(setup, service) {}

  void post(const Playout& playout) {
    const Level flow(playout.output, playout.essence, playout.level);
    const std::scoped_lock lock(mutex_);
    for (auto entry = waiting_.lower_bound({flow, {}}); entry != waiting_.end() && entry->first.first == flow;
         ++entry) {
      std::deque<Playout>& waiting = entry->second;
      if (waiting.size() == kMaxWaitingFrames) waiting.pop_front();
      waiting.push_back(playout);
      loop().wake();
    }
  }

 private:
  /// As in a Playout.
  using Level = std::tuple<Id, Essence, std::size_t>;
  /// Where a stream goes, and from where. Two sources may send to one group.
  using Way = std::pair<std::vector<Address>, std::optional<Address>>;
  using Key = std::pair<Level, Way>;

  /// The streams of one output that are in one SDP file.
  struct Session {
    std::vector<Destination*> streams;
    std::string sdp;  ///< As it was last given to the saver.
    std::string error;
  };
  using Sessions = std::map<std::pair<Id, std::filesystem::path>, Session>;

  void on_show() override {
    std::map<Key, Destination> kept;
    Sessions sessions;
    std::vector<Key> added;
    for (const auto& [id, output] : show().outputs) {
      const Delivery* const delivery = output.delivery_to(self());
      if (delivery == nullptr || delivery->rtp.empty() || !serves(id)) continue;
      for (const RtpOutput& setting : delivery->rtp) {
        const OutputFlow& flow = show().output_flows.at(setting.flow);
        const Key key({id, flow.essence, flow.level}, {setting.layers, setting.from});
        if (const Destination* old = lookup(streams_, key);
            old != nullptr && old->setting().sends_the_same_as(setting))
          kept.insert(streams_.extract(key));
        const auto [entry, is_new] = kept.try_emplace(key, show(), self(), setting);
        Destination& stream = entry->second;
        if (is_new) added.push_back(key);
        stream.take_up(setting, show().nodes.at(self()).has_twin());
        const bool is_shared = std::ranges::count(delivery->rtp, setting.sdp, &RtpOutput::sdp) > 1;
        stream.set_session(is_shared ? output.first_name : "");
        sessions[{id, setting.sdp}].streams.push_back(&stream);
      }
    }
    for (auto& [key, old] : sessions_) {
      Session* const session = lookup(sessions, key);
      session == nullptr ? saver_.forget(key.second) : session->sdp.swap(old.sdp);
    }
    for (auto& [key, session] : sessions) set_up(key.first, session);
    sessions_ = std::move(sessions);
    const std::map<Key, Destination> ended = std::exchange(streams_, std::move(kept));

    // A new stream takes the numbers and waiting frames of one of its level's, so that both send the same.
    const std::scoped_lock lock(mutex_);
    std::map<Key, std::deque<Playout>> waiting;
    for (auto& [key, stream] : streams_) {
      const bool is_new = std::ranges::count(added, key) > 0;
      const auto before = is_new ? waiting_.lower_bound({key.first, {}}) : waiting_.find(key);
      waiting.try_emplace(key);
      if (before == waiting_.end() || before->first.first != key.first) continue;
      waiting[key] = before->second;
      if (is_new) stream.number_as((ended.contains(before->first) ? ended : streams_).at(before->first));
    }
    waiting_ = std::move(waiting);
  }

  /// Opens what needs it, and has the SDP file written if that has changed.
  void set_up(Id id, Session& session) {
    session.error.clear();
    std::vector<Origin> origins;
    for (Destination* const stream : session.streams) {
      try {
        stream->open();
      } catch (const std::system_error& error) {
        session.error = error.what();
      }
      origins.insert(origins.end(), stream->origins().begin(), stream->origins().end());
    }
    // The files are named by the destinations' numbers, which only a version of the show settles.
    const bool awaits_version = show().id != ShowId{} && show().version == 0;
    if (!session.error.empty() || awaits_version) return;
    const framelock::Output& output = show().outputs.at(id);
    const std::filesystem::path& file = session.streams.front()->setting().sdp;
    const std::string sdp = describe(show(), output, *output.delivery_to(self()), file, origins);
    if (std::exchange(session.sdp, sdp) != sdp)
      saver_.save(file, [file, sdp, writer = self()] { write_sdp_file(file, sdp, writer); });
  }

  MonoTime on_poll(MonoTime /*now*/) override {
    MonoTime next = kNever;
    for (auto& [key, stream] : streams_) {
      MonoTime due = stream.poll(clock().now());
      while (stream.is_ready() && play_next(key, stream)) due = stream.poll(clock().now());
      next = std::min(next, due);
    }
    return next;
  }

  /// False if no frame is waiting.
  bool play_next(const Key& key, Destination& stream) {
    std::unique_lock lock(mutex_);
    std::deque<Playout>& waiting = waiting_.at(key);
    if (waiting.empty()) return false;
    const Playout playout = std::move(waiting.front());
    waiting.pop_front();
    lock.unlock();

    std::vector<Bytes> layers;
    for (const GrainPtr& layer : playout.layers) {
      layer->copy_to(copies_.at(layers.size()));
      layers.emplace_back(copies_[layers.size()]);
    }
    // From the show and the frame's number alone, so that twins stamp alike while a delay glides.
    const framelock::Output& output = show().outputs.at(std::get<Id>(key.first));
    const auto age = [&](FrameNumber frame) {
      return show().productions.at(output.production).delay_at(show().rate, frame) +
             output.delivery_to(self())->window;
    };
    stream.play(playout, layers, {age(playout.frame), age(playout.frame + 1)});
    return true;
  }

  void on_status(MonoTime now, Status& status) override {
    for (auto& [key, stream] : streams_) stream.check_routes();
    for (auto& [key, session] : sessions_) {
      if (!session.error.empty() || std::ranges::any_of(session.streams, &Destination::needs_sockets))
        set_up(key.first, session);
      const std::string& name = session.streams.front()->setting().name;
      const std::string error = session.error.empty() ? saver_.trouble(key.second) : session.error;
      if (!error.empty()) status.alarm("rtp_out_setup", name, fmt::format("{}: {}", name, error));
    }
    for (const auto& [key, stream] : streams_) {
      const std::size_t first = status.metrics.size();
      stream.report(now, status);
      const auto shares_level = [&, &own = key](const auto& other) {
        return other.first != own && other.first.first == own.first;
      };
      const auto shares_group = [&, &own = key](const auto& other) {
        return shares_level(other) && other.first.second.first.front() == own.second.first.front();
      };
      const RtpOutput& setting = stream.setting();
      status.add("rtp_out_switched_off", {{"output", setting.name}}, setting.switched_off.empty() ? 0 : 1);
      if (std::ranges::none_of(streams_, shares_level)) continue;
      const bool needs_source = setting.from && std::ranges::any_of(streams_, shares_group);
      for (Metric& metric : std::span(status.metrics).subspan(first)) {
        metric.labels["to"] = setting.layers.front().to_string();
        if (needs_source) metric.labels["from"] = setting.from.value().ip_string();
      }
    }
  }

  PatientSaver saver_;
  std::map<Key, Destination> streams_;
  Sessions sessions_;
  std::array<Buffer, kMaxLayers> copies_;
  std::mutex mutex_;
  std::map<Key, std::deque<Playout>> waiting_;
};

std::vector<Load> outputs_sent(const Show& show, Id receiver) {
  std::vector<Load> loads;
  for (const auto& [id, output] : show.outputs) {
    const Delivery* const delivery = output.delivery_to(receiver);
    if (delivery == nullptr || delivery->rtp.empty()) continue;
    const auto pictures = std::ranges::count(delivery->rtp, id, &RtpOutput::flow);
    loads.push_back({id, static_cast<double>(pictures) * output_mbps(show, output) +
                             static_cast<double>(std::ssize(delivery->rtp) - pictures) * kSmallStreamMbps});
  }
  return loads;
}

}  // namespace

Egress::Egress(const Setup& setup) : Service(setup, outputs_sent) {
  start<Sender>("rtp out", Priority::kMedia, setup.show->nodes.at(setup.self).workers, setup);
}

void Egress::hand_on(const Playout& playout) {
  if (auto* const sender = static_cast<Sender*>(thread_for(playout.output))) sender->post(playout);
}

PerLayer Egress::count_packets(const Show& show, const framelock::Output& output,
                               std::span<const GrainPtr> layers) const {
  return rtp::count_packets(show, output, layers);
}

}  // namespace framelock::rtp
