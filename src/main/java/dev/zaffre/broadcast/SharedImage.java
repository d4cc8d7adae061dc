package dev.zaffre.broadcast;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.broadcast.cache.SectionOrigin;
import dev.zaffre.broadcast.cache.SectionProtocol;
import dev.zaffre.broadcast.cache.SectionProtocol.ImageReference;
import dev.zaffre.broadcast.cache.SectionProtocol.SectionList;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.SectionId.IndexSummary;
import dev.zaffre.plan.ImageSpec.TableImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows about the image of one table version and key. A known section is handed out without
 * any message, even if its source has died, because the workers relay it among themselves. An unknown one, or one whose
 * source has failed a worker, is first searched for and only then built.
 */
final class SharedImage {
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(2);
    /** A later loss of a worker goes to the waiting queries, which time the outage and request the image again. */
    private static final Duration MAX_LOSS_RETRY_TIME = Duration.ofSeconds(2);
    /** Bounds the connections of a search. A section that none of so many workers holds is cheaper to build again. */
    private static final int MAX_SEARCHED_WORKER_COUNT = 32;

    /** A smaller table is built faster by one plan than by two consecutive ones. */
    private static final long MIN_PARALLEL_BUILD_ROW_COUNT = 1_000_000;

    private record Location(SectionId id, LiveWorker holder) {}

    /** A running search for, and build of, some sections. It belongs to no query, so that none can cancel it. */
    private record Resolution(Request request, Set<String> sectionNames, CompletableFuture<Void> future) {}

    /** The sections that a caller needs. {@code background} tells that no query waits for them. */
    record Request(TableImage spec, PlanRunner runner, boolean background) {}

    private final BuildCluster cluster;
    private final String imageId;

    @GuardedBy("this")
    private final Map<String, Location> locationsByName = new HashMap<>();

    @GuardedBy("this")
    private final Map<String, LiveWorker> formerHoldersByName = new HashMap<>();

    @GuardedBy("this")
    private final List<Resolution> resolutions = new ArrayList<>();

    /** The index that every location belongs to. It is remembered when the index itself is lost. */
    private volatile @Nullable IndexSummary index;

    SharedImage(BuildCluster cluster, String imageId) {
        this.cluster = cluster;
        this.imageId = imageId;
    }

    @Nullable
    IndexSummary getIndex() {
        return index;
    }

    CompletableFuture<ImageDescriptor> resolve(Request request) {
        List<String> names = listSectionNames(request.spec());
        List<Resolution> awaitedResolutions;
        synchronized (this) {
            Set<String> missingNames = findMissing(names);
            if (missingNames.isEmpty()) {
                return CompletableFuture.completedFuture(createDescriptor(request.spec(), names));
            }
            awaitedResolutions = findOrStartResolutions(request, missingNames);
        }
        // The failure of a build that needed other columns says nothing about these, unless it is an outage.
        return Futures.whenAllSucceed(awaitedResolutions.stream()
                        .map(resolution -> names.containsAll(resolution.sectionNames())
                                ? resolution.future()
                                : resolution
                                        .future()
                                        .exceptionallyCompose(failure -> isWorkerLoss(failure)
                                                ? resolution.future()
                                                : CompletableFuture.completedFuture(null)))
                        .toList())
                .thenCompose(_ -> resolve(request));
    }

    private static boolean isWorkerLoss(Throwable failure) {
        ZaffreException cause = ZaffreException.from(failure);
        return cause.getCode() == ErrorCode.WORKER_LOST && BuildCluster.dependsOnBuilder(cause);
    }

    /** Makes the next resolution ask the holders again. */
    synchronized void invalidateLocations() {
        locationsByName.forEach((name, location) -> formerHoldersByName.put(name, location.holder()));
        locationsByName.clear();
    }

    synchronized Optional<SectionDescriptor> findSection(String name) {
        return Optional.ofNullable(locationsByName.get(name))
                .map(location ->
                        new SectionDescriptor(location.id(), location.holder().address(), null));
    }

    /**
     * Removes {@code source} as the holder of a section. The next search asks it first, in case it has recovered. Its other
     * sections stay, because no query may ever read them, as is usual for a key column, which only its builder holds.
     */
    synchronized void invalidateLocation(SectionId id, NodeAddress source) {
        Location location = locationsByName.get(id.name());
        if (location != null && location.holder().address().equals(source)) {
            locationsByName.remove(id.name());
            formerHoldersByName.put(id.name(), location.holder());
        }
    }

    /** Returns the resolutions to wait for. Columns follow the index, which they name, unless they are built with it. */
    @GuardedBy("this")
    private List<Resolution> findOrStartResolutions(Request request, Set<String> missingNames) {
        boolean lacksIndex = missingNames.contains(SectionId.INDEX_NAME);
        List<Resolution> awaitedResolutions = new ArrayList<>();
        Set<String> unclaimedNames = new LinkedHashSet<>(missingNames);
        for (Resolution running : resolutions) {
            if (running.request().background() == request.background()
                    && unclaimedNames.removeAll(running.sectionNames())) {
                awaitedResolutions.add(running);
            }
        }
        if (lacksIndex && !awaitedResolutions.isEmpty()) {
            return awaitedResolutions;
        }
        for (Set<String> names : groupByBuild(request.spec(), unclaimedNames)) {
            if (!lacksIndex || names.contains(SectionId.INDEX_NAME)) {
                Resolution resolution = new Resolution(request, names, new CompletableFuture<>());
                resolutions.add(resolution);
                awaitedResolutions.add(resolution);
                BlockingTasks.start(() -> runResolution(resolution));
            }
        }
        return awaitedResolutions;
    }

    private void runResolution(Resolution resolution) {
        try {
            try {
                findOrBuild(resolution.request(), resolution.sectionNames());
            } finally {
                synchronized (this) {
                    resolutions.remove(resolution);
                }
            }
            resolution.future().complete(null);
        } catch (RuntimeException | Error e) {
            resolution.future().completeExceptionally(ZaffreException.from(e));
        }
    }

    /** Gives each of several string columns of a large table its own build, and all other sections one. */
    private static List<Set<String>> groupByBuild(TableImage spec, Set<String> names) {
        Set<String> stringNames = spec.columns().stream()
                .filter(column -> column.type().getLayout() == Layout.STRING)
                .map(SharedImage::getSectionName)
                .filter(names::contains)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        spec.keys()
                .forEach(key -> stringNames.remove(getSectionName(spec.columns().get(key))));
        if (stringNames.size() < 2 || spec.rowCount() < MIN_PARALLEL_BUILD_ROW_COUNT) {
            stringNames.clear();
        }
        return Stream.concat(
                        Stream.of(Set.copyOf(Sets.difference(names, stringNames))),
                        stringNames.stream().map(Set::of))
                .filter(group -> !group.isEmpty())
                .toList();
    }

    private void findOrBuild(Request request, Set<String> names) {
        // All table versions have the same builder, which therefore holds the previous one.
        String builderKey =
                SectionId.getFamily(imageId) + (names.contains(SectionId.INDEX_NAME) ? "" : Collections.min(names));
        List<LiveWorker> failedBuilders = new ArrayList<>();
        long startNanos = System.nanoTime();
        while (true) {
            LiveWorker builder = cluster.chooseBuilder(builderKey, failedBuilders);
            Set<LiveWorker> likelyHolders = takeFormerHolders(names);
            likelyHolders.retainAll(cluster.liveWorkers().get());
            likelyHolders.add(builder);
            if (search(likelyHolders, names)
                    || search(
                            cluster.rankWorkers(imageId, MAX_SEARCHED_WORKER_COUNT).stream()
                                    .filter(worker -> !likelyHolders.contains(worker))
                                    .toList(),
                            names)) {
                return;
            }
            try {
                Set<String> missingNames = findMissing(names);
                if (!missingNames.isEmpty()) {
                    build(request, missingNames, builder);
                }
                return;
            } catch (RuntimeException e) {
                failedBuilders.add(builder);
                boolean isOutage = !request.background()
                        && isWorkerLoss(e)
                        && System.nanoTime() - startNanos > MAX_LOSS_RETRY_TIME.toNanos();
                if (isOutage || !BuildCluster.shouldRetry(e, failedBuilders)) {
                    throw e;
                }
            }
        }
    }

    /** Asks {@code workers} at once, and returns whether all of {@code names} have a location. */
    private boolean search(Collection<LiveWorker> workers, Set<String> names) {
        CompletableFuture<Void> allFound = new CompletableFuture<>();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        for (LiveWorker worker : workers) {
            answers.add(cluster.transport()
                    .connect(worker.address())
                    .call(SectionProtocol.LIST_SECTIONS, new ImageReference(imageId), LIST_TIMEOUT)
                    .exceptionally(_ -> new SectionList(List.of()))
                    .thenAccept(list -> {
                        addLocations(list.sections().stream()
                                .map(id -> new Location(id, worker))
                                .toList());
                        if (findMissing(names).isEmpty()) {
                            allFound.complete(null);
                        }
                    }));
        }
        CompletableFuture.anyOf(allFound, Futures.whenAllEnd(answers)).join();
        return findMissing(names).isEmpty();
    }

    private void build(Request request, Set<String> names, LiveWorker builder) {
        TableImage spec = request.spec();
        List<Column> columns = new ArrayList<>(spec.columns().stream()
                .filter(column -> names.contains(getSectionName(column)))
                .distinct()
                .toList());
        List<String> columnSectionNames =
                columns.stream().map(SharedImage::getSectionName).toList();
        BuildRequest.ExistingIndex existingIndex = names.contains(SectionId.INDEX_NAME) ? null : describeIndex();
        List<Integer> keys = new ArrayList<>();
        if (existingIndex == null || !existingIndex.id().index().inTableOrder()) {
            for (int key : spec.keys()) {
                Column keyColumn = spec.columns().get(key);
                if (!columns.contains(keyColumn)) {
                    columns.add(keyColumn);
                }
                keys.add(columns.indexOf(keyColumn));
            }
        }
        BuildRequest buildRequest =
                new BuildRequest(imageId, true, columnSectionNames, keys, existingIndex, request.background());
        List<List<Object>> rows = request.runner()
                .run(BuildPlans.createTablePlan(spec, List.copyOf(columns), buildRequest, builder))
                .join();
        addLocations(BuildPlans.parseResult(rows).sections().stream()
                .map(section -> new Location(section.id(), builder))
                .toList());
    }

    private synchronized BuildRequest.ExistingIndex describeIndex() {
        Location location = locationsByName.get(SectionId.INDEX_NAME);
        if (location == null) {
            throw new ZaffreException(
                    ErrorCode.WORKER_LOST, "The holder of the index of broadcast image " + imageId + " is lost");
        }
        return new BuildRequest.ExistingIndex(
                location.id(),
                new SectionOrigin(
                        location.holder().address(), cluster.transport().getAddress()));
    }

    /** Adopts an index if none has a location, and keeps only the sections that belong to the adopted one. */
    private synchronized void addLocations(List<Location> locations) {
        for (Location location : locations) {
            if (location.id().isIndex() && locationsByName.putIfAbsent(SectionId.INDEX_NAME, location) == null) {
                index = location.id().index();
                locationsByName.values().removeIf(other -> !other.id().index().equals(index));
            }
        }
        for (Location location : locations) {
            if (index == null || location.id().index().equals(index)) {
                locationsByName.putIfAbsent(location.id().name(), location);
            }
        }
    }

    private synchronized Set<LiveWorker> takeFormerHolders(Set<String> names) {
        Set<LiveWorker> holders = new LinkedHashSet<>();
        for (String name : names) {
            LiveWorker holder = formerHoldersByName.remove(name);
            if (holder != null) {
                holders.add(holder);
            }
        }
        return holders;
    }

    private synchronized Set<String> findMissing(Collection<String> names) {
        Set<String> missingNames = new LinkedHashSet<>(names);
        missingNames.removeAll(locationsByName.keySet());
        return missingNames;
    }

    @GuardedBy("this")
    private ImageDescriptor createDescriptor(TableImage spec, List<String> names) {
        List<SectionDescriptor> sections = new ArrayList<>();
        names.forEach(name -> sections.add(findSection(name).orElseThrow()));
        SectionDescriptor indexSection = sections.removeLast();
        return new ImageDescriptor(
                spec.keys(), sections, indexSection, cluster.transport().getAddress(), List.of());
    }

    /** Returns the columns, followed by the index. */
    private static List<String> listSectionNames(TableImage spec) {
        List<String> names = new ArrayList<>();
        spec.columns().forEach(column -> names.add(getSectionName(column)));
        names.add(SectionId.INDEX_NAME);
        return names;
    }

    private static String getSectionName(Column column) {
        return SectionId.getColumnSectionName(column.name());
    }
}
