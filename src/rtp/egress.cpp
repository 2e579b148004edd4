#include "rtp/egress.h"

#include <fmt/core.h>

#include <atomic>
#include <deque>
#include <fstream>
#include <set>
#include <sstream>

#include "io/descriptor.h"
#include "io/patient_saver.h"
#include "receiver/flow_settings.h"
#include "rtp/destination.h"
#include "rtp/sdp.h"
#include "show/load.h"
#include "show/provisional.h"

namespace framelock::rtp {
namespace {

/// For each stream. A thread that has been held up for longer skips to the present.
constexpr std::size_t kMaxWaitingFrames = 2;
/// Counted in the frames that are handed on, so that a stop of the whole process is not taken for it.
constexpr Duration kStalledAfter = 400ms;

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
  Sender(const Setup& setup, Service& service) : ServiceLoop(setup, service), hold_(setup.hold) {}

  void post(const Playout& playout) {
    const Level flow(playout.output, playout.essence, playout.level);
    const std::scoped_lock lock(mutex_);
    for (auto entry = waiting_.lower_bound({flow, {}}); entry != waiting_.end() && entry->first.first == flow;
         ++entry) {
      ++*entry->second.unsent;
      std::deque<Playout>& waiting = entry->second.frames;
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

  /// The frames that have been handed on since a stream last sent one whole.
  using Unsent = std::shared_ptr<std::atomic<FrameNumber>>;
  struct Queue {
    std::deque<Playout> frames;
    Unsent unsent = std::make_shared<Unsent::element_type>(0);
  };
  struct Watched {
    std::string name;
    Unsent unsent;
    FrameNumber most_unsent = 0;
  };

  /// The streams of one output that are in one SDP file.
  struct Session {
    std::vector<Destination*> streams;
    std::string sdp;  ///< As it was last given to the saver.
    std::string error;
    bool has_changed = false;
  };
  using Sessions = std::map<std::pair<Id, std::filesystem::path>, Session>;

  /// A flow's streams keep to the settings of its last frame, until a frame comes that names others.
  struct Flow {
    KnownSettings known;
    std::uint32_t in_use = 0;
  };

  void on_show() override {
    auto before = std::exchange(flows_, {});
    for (const auto& [id, output] : show().outputs) {
      if (!serves(id) || output.delivery_to(self()) == nullptr) continue;
      for (const RtpOutput& setting : output.delivery_to(self())->rtp) {
        if (const auto [flow, is_first] = flows_.try_emplace(setting.flow, before[setting.flow]); is_first)
          flow->second.known.add(shared_show(), setting.flow);
      }
    }
    make_streams(true);
  }

  const Show& show_of(Id flow) const {
    const Flow* const sent = lookup(flows_, flow);
    const Show* const in_use = sent != nullptr ? sent->known.find(sent->in_use) : nullptr;
    return in_use != nullptr ? *in_use : show();
  }

  /// The output as it is being sent: each flow has the destinations of the show that it is on, at a twin too.
  framelock::Output as_sent(framelock::Output output) const {
    for (const Id flow : output.flows()) {
      if (&show_of(flow) == &show()) continue;
      const auto is_its_own = [&](const RtpOutput& setting) { return setting.flow == flow; };
      for (Delivery& delivery : output.deliveries) {
        const auto place = std::ranges::find_if(delivery.rtp, is_its_own) - delivery.rtp.begin();
        std::erase_if(delivery.rtp, is_its_own);
        if (const Delivery* in_use = show_of(flow).outputs.at(output.id).delivery_to(delivery.receiver))
          std::ranges::copy_if(in_use->rtp, std::inserter(delivery.rtp, delivery.rtp.begin() + place),
                               is_its_own);
      }
    }
    return output;
  }

  /// Unless the show is new, only the sessions of outputs that have new settings are set up again.
  void make_streams(bool is_show_new) {
    std::map<Key, Destination> kept;
    Sessions sessions;
    std::vector<Key> added;
    for (const auto& [id, output] : show().outputs) {
      if (std::ranges::none_of(output.flows(), [&](Id flow) { return flows_.contains(flow); })) continue;
      const framelock::Output sent = as_sent(output);
      const Delivery& delivery = *sent.delivery_to(self());
      for (const RtpOutput& setting : delivery.rtp) {
        const OutputFlow& flow = show().output_flows.at(setting.flow);
        const Key key({id, flow.essence, flow.level}, {setting.layers, setting.from});
        if (const Destination* old = lookup(streams_, key);
            old != nullptr && old->setting().sends_the_same_as(setting))
          kept.insert(streams_.extract(key));
        const auto [entry, is_new] = kept.try_emplace(key, show(), self(), setting);
        Destination& stream = entry->second;
        if (is_new) added.push_back(key);
        stream.take_up(setting, show().nodes.at(self()).has_twin());
        const bool is_shared = std::ranges::count(delivery.rtp, setting.sdp, &RtpOutput::sdp) > 1;
        stream.set_session(is_shared ? output.first_name : "");
        Session& session = sessions[{id, setting.sdp}];
        session.streams.push_back(&stream);
        session.has_changed |= is_show_new || with_new_settings_.contains(id);
      }
    }
    for (auto& [key, old] : sessions_) {
      Session* const session = lookup(sessions, key);
      session == nullptr ? saver_.forget(key.second) : session->sdp.swap(old.sdp);
      if (session != nullptr) session->error.swap(old.error);
    }
    for (auto& [key, session] : sessions) {
      if (session.has_changed) set_up(key.first, session);
    }
    sessions_ = std::move(sessions);
    const std::map<Key, Destination> ended = std::exchange(streams_, std::move(kept));

    // A new stream takes the numbers and waiting frames of one of its level's, so that both send the same.
    const std::scoped_lock lock(mutex_);
    std::map<Key, Queue> waiting;
    std::vector<Watched> watched;
    for (auto& [key, stream] : streams_) {
      const bool is_new = std::ranges::count(added, key) > 0;
      const auto before = is_new ? waiting_.lower_bound({key.first, {}}) : waiting_.find(key);
      Queue& queue = waiting[key];
      if (!is_new) queue.unsent = before->second.unsent;
      if (stream.setting().switched_off.empty())
        watched.push_back({stream.setting().name, queue.unsent, show().rate.frames_in(kStalledAfter)});
      if (before == waiting_.end() || before->first.first != key.first) continue;
      queue.frames = before->second.frames;
      if (is_new) stream.number_as((ended.contains(before->first) ? ended : streams_).at(before->first));
    }
    waiting_ = std::move(waiting);
    watched_.publish(std::move(watched));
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
    if (!session.error.empty() || is_provisional(show())) return;
    const framelock::Output output = as_sent(show().outputs.at(id));
    const Delivery& delivery = *output.delivery_to(self());
    // A twin that has just been added has no leg until each flow is on the new settings.
    for (const Id receiver : show().nodes.at(self()).with_twin()) {
      if (output.delivery_to(receiver)->rtp.size() != delivery.rtp.size()) return;
    }
    const std::filesystem::path& file = session.streams.front()->setting().sdp;
    const std::string sdp = describe(show(), output, delivery, file, origins);
    if (std::exchange(session.sdp, sdp) != sdp)
      saver_.save(file, [file, sdp, writer = self()] { write_sdp_file(file, sdp, writer); });
  }

  MonoTime send_due(Destination& stream) {
    const MonoTime now = clock().now();
    if (hold_ != nullptr && hold_->is_on(now)) turns_held_ = 2;
    stream.hold(hold_ != nullptr && turns_held_ > 0 ? hold_->addresses.get() : nullptr);
    return stream.poll(now);
  }

  MonoTime on_poll(MonoTime now) override {
    turns_held_ = hold_ != nullptr && hold_->is_on(now) ? 2 : std::max(turns_held_ - 1, 0);
    MonoTime next = turns_held_ == 1 ? now : kNever;
    for (auto& [key, stream] : streams_) {
      MonoTime due = send_due(stream);
      while (stream.is_ready() && play_next(key, stream)) due = send_due(stream);
      next = std::min(next, due);
      // Only this thread changes the map, so it needs no mutex to read it.
      if (stream.take_progress()) *waiting_.at(key).unsent = 0;
    }
    if (with_new_settings_.empty()) return next;
    make_streams(false);
    with_new_settings_.clear();
    return now;
  }

  /// False if no frame is waiting, or the stream must first be made anew.
  bool play_next(const Key& key, Destination& stream) {
    std::unique_lock lock(mutex_);
    std::deque<Playout>& waiting = waiting_.at(key).frames;
    if (waiting.empty()) return false;
    Flow& flow = flows_.at(stream.setting().flow);
    const std::uint32_t settings = waiting.front().settings;
    const bool is_known = settings == 0 || flow.known.find(settings) != nullptr;
    if (is_known && settings != flow.in_use && has_finished(key.first, flow.in_use)) {
      if (flow.known.find(settings) != &show_of(stream.setting().flow))
        with_new_settings_.insert(std::get<Id>(key.first));
      flow.in_use = settings;
    }
    if (!with_new_settings_.empty() || (is_known && settings != flow.in_use)) return false;
    const Playout playout = std::move(waiting.front());
    waiting.pop_front();
    lock.unlock();
    flow.known.note_use(settings);
    // The show reaches this thread a moment after the workers.
    if (!is_known && show().nodes.at(self()).has_twin()) return true;

    // From the show and the frame's number alone, so that twins stamp alike while a delay glides.
    const Show& in_use = show_of(stream.setting().flow);
    const framelock::Output& output = in_use.outputs.at(std::get<Id>(key.first));
    const auto age = [&](std::size_t ahead) {
      const FrameNumber frame = playout.frame + static_cast<FrameNumber>(ahead);
      return in_use.productions.at(output.production).delay_at(show().rate, frame) +
             (playout.windows ? playout.windows->at(ahead) : output.delivery_to(self())->window);
    };
    stream.play(playout, {age(0), age(1)});
    return true;
  }

  /// Whether all of a level's streams have done with the settings in use. It needs the mutex.
  bool has_finished(const Level& level, std::uint32_t in_use) const {
    for (auto entry = waiting_.lower_bound({level, {}});
         entry != waiting_.end() && entry->first.first == level; ++entry) {
      if (!streams_.at(entry->first).is_ready()) return false;
      const std::deque<Playout>& frames = entry->second.frames;
      if (!frames.empty() && frames.front().settings == in_use) return false;
    }
    return true;
  }

  void report_stalls(Status& status) const override {
    for (const auto all = watched_.get(); const auto& [name, unsent, most_unsent] : *all) {
      if (*unsent > most_unsent)
        status.alarm("rtp_out_stalled", name,
                     fmt::format("no frame of {} leaves: the thread that sends it is held up", name));
    }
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

  AddressHold* hold_;
  /// A hold ends a turn after it is seen to be lifted. By then the show that came of the answers is in use.
  int turns_held_ = 0;
  PatientSaver saver_;
  std::map<Id, Flow> flows_;
  std::set<Id> with_new_settings_;  ///< The outputs whose streams must be made anew.
  std::map<Key, Destination> streams_;
  Sessions sessions_;
  std::mutex mutex_;
  std::map<Key, Queue> waiting_;
  Latest<std::vector<Watched>> watched_;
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
