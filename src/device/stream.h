#pragma once

#include "client/client.h"
#include "offline/detector_pairs.h"

namespace seamgrid {

namespace device {
class Core;
}

constexpr Duration kNoTimeout = std::chrono::hours(1'000'000);

/// A measurement of a device, or a block of a program. Both numbers start at 0.
struct DevicePosition {
  uint64_t shot = 0;
  uint64_t index = 0;  ///< Within the shot.
  auto operator<=>(const DevicePosition&) const = default;
};

struct DeviceOptions {
  /// Unset, it decodes in this process and saves nothing. Otherwise it creates or resumes a stream there.
  Client* cluster = nullptr;
  StreamName stream;
  /// As in `StreamOptions`.
  std::optional<Rule> rule;
  bool low_latency = false;
  std::function<void()> check_interrupt;  ///< As in `ClientOptions`.
  bool refuses_ahead = false;             ///< For bindings: see `ProducerHandle::refuse_ahead`.
  /// The caller's word that this very program wrote the stream's unread rounds, where release 0.3.0 saved
  /// nothing that tells.
  bool is_same_program = false;
  /// Opens the stream of a soft circuit that this release refuses, only to read, seal and close it.
  bool drain = false;
};

/// What one use of a program's block adds to an observable: the parity of its measurements, corrected.
struct Outcome {
  uint64_t block = 0;  ///< Its number in the shot.
  uint32_t observable = 0;
  bool value = false;
};

/// What the corrections of some more rounds of a shot have shown.
struct Update {
  Extent extent;  ///< Those rounds.
  /// No errors of the model explain them, or earlier ones of the shot. No further observable becomes final.
  bool failed = false;

  // These have a bit for each observable, as in `Model::observables`.
  std::vector<uint64_t> final;        ///< No later round can change it.
  std::vector<uint64_t> observables;  ///< If it is final: the parity of its measurements, corrected.
  std::vector<uint64_t> prediction;   ///< The shot's corrections so far flip it.

  /// Those that have now become final. A program's observables are their sums, and are final only in the end.
  std::vector<Outcome> outcomes;

  RoundLists edges;
  std::shared_ptr<const Model> model;
  std::vector<uint32_t> slots;  ///< Of a program's rounds,
  uint64_t first_detector = 0;  ///< and where they start in the shot.

  /// The edges, by the numbers that their detectors have in the shot.
  std::vector<DetectorPair> detector_pairs() const;
  bool ends_shot() const { return extent.end().round_in_shot == 0; }
  /// Then all observables are final.
  bool completes_shot() const { return ends_shot() && !extent.sealed && !failed; }
  /// Nothing unless it is final.
  std::optional<bool> observable(uint32_t k) const {
    if (k / 64 >= final.size() || (final[k / 64] >> k % 64 & 1) == 0) return std::nullopt;
    return (observables[k / 64] >> k % 64 & 1) != 0;
  }
};

/// Both ends of a stream of measurements, but for the calls that append them. Any thread may call any method.
/// On a cluster they throw as a `Producer`'s and a `Consumer`'s do, and dropping it saves as theirs does.
class DeviceStream {
 public:
  DeviceStream(const DeviceStream&) = delete;
  DeviceStream& operator=(const DeviceStream&) = delete;
  virtual ~DeviceStream();

  const Model& model() const;
  /// Of the next measurement or block. On opening, that is where the stream ends.
  DevicePosition position() const;
  /// A device that opens the stream again will go on from here or later.
  DevicePosition acknowledged() const;

  /// The next update, in order and without gaps. Nothing on a timeout, or once it is `finished`. In process,
  /// this call does the decoding. It first confirms the update before, with the last state that was given.
  std::optional<Update> read(Duration timeout = kNoTimeout);
  /// Whether the stream is closed and all of it has been read.
  bool finished() const;
  /// For an event loop. After a `read` that gave nothing, it becomes readable when another is worth trying.
  int descriptor();

  /// Starts to save that the last update has been dealt with, together with up to `kMaxState` bytes, such as
  /// a tally. A device that opens the stream again gets the last pair that was saved.
  void confirm(ByteView state);
  static constexpr size_t kMaxState = 2048;
  /// The last that was given to `confirm`, here or by an earlier device.
  Bytes state() const;

  /// Waits until all whole rounds and the last confirmation are saved. False on a timeout.
  bool flush(Duration timeout = kNoTimeout);
  /// The same for the confirmation alone, which never waits for room.
  bool flush_cursor(Duration timeout = kNoTimeout);
  /// For bindings: see `ProducerHandle::flush_unless_stuck`.
  std::optional<Refusal> flush_unless_stuck();
  /// As `flush`, for as long as that makes progress, as in `StreamHandle::save`. Otherwise it throws `Error`.
  void save();
  /// Says so on standard error instead.
  void save_or_report() noexcept;
  /// Ends the shot under way, unfinished. Its whole rounds are corrected. It waits only after an error has
  /// said that they can't be saved: it then drops those that aren't, and `position` says where to go on.
  /// False on a timeout.
  bool seal(Duration timeout = kNoTimeout);
  /// Seals, and ends the stream for good. Its updates stay readable. False on a timeout.
  bool close(Duration timeout = kNoTimeout);

 protected:
  explicit DeviceStream(std::unique_ptr<device::Core> core);

  const std::unique_ptr<device::Core> core_;
};

}  // namespace seamgrid
